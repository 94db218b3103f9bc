//! Request bodies and bounded reading.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use http_body_util::BodyExt;
use hyper::StatusCode;
use hyper::body::{Body, Frame, Incoming, SizeHint};

use crate::Problem;
use crate::activity::{Activity, Phase};
use crate::eviction::Registration;

/// An incomplete body is held in blocks of one size, which any later upload can reuse. Growing
/// buffers leave unused memory in many size classes of the allocator (`journal/request-memory.md`).
const BLOCK_SIZE_BYTES: usize = 8 << 10;

/// How [`buffer_body`] holds an incomplete body.
#[derive(Clone, Copy, Debug)]
pub enum BodyLayout {
    /// The memory follows the bytes that have arrived, and a complete body is copied once more.
    Blocks,
    /// The first byte allocates the declared length, so the sender must be authenticated.
    Contiguous,
}

/// Reads a whole body. A declared length above `max_bytes` is refused before any byte is read.
///
/// Use [`RequestBody::read_to_end`] for a request of an unauthenticated client.
pub async fn read_body(
    body: impl Body<Data = Bytes>,
    max_bytes: usize,
) -> Result<Bytes, BodyError> {
    buffer_body(body, max_bytes, BodyLayout::Blocks, |_, _| Ok(())).await
}

/// Like [`read_body`], and calls `reserve_memory(body_bytes, memory_bytes)` with the new totals
/// before it allocates a block. A declared length alone needs no block, and neither does a body that
/// arrives in one chunk.
pub async fn buffer_body<E: From<BodyError>>(
    body: impl Body<Data = Bytes>,
    max_bytes: usize,
    layout: BodyLayout,
    mut reserve_memory: impl FnMut(usize, usize) -> Result<(), E>,
) -> Result<Bytes, E> {
    let mut body = pin!(body);
    let declared_bytes = body.size_hint().upper().unwrap_or(u64::MAX);
    let expected_bytes = declared_bytes.min(max_bytes as u64) as usize;
    let block_bytes = match layout {
        BodyLayout::Contiguous if declared_bytes <= max_bytes as u64 => expected_bytes,
        _ => BLOCK_SIZE_BYTES,
    };
    let (mut full_blocks, mut block, mut read_bytes) = (Vec::new(), Vec::new(), 0);
    while let Some(mut chunk) = read_chunk(body.as_mut(), read_bytes, max_bytes).await? {
        if read_bytes == 0 && body.is_end_stream() {
            return Ok(chunk);
        }
        while !chunk.is_empty() {
            if block.len() == block.capacity() {
                let remaining_bytes = (expected_bytes.saturating_sub(read_bytes)).max(chunk.len());
                let capacity_bytes = remaining_bytes.min(block_bytes.max(BLOCK_SIZE_BYTES));
                let body_bytes = read_bytes + capacity_bytes;
                // The blocks, and their copy in the result.
                let copy_count = if capacity_bytes > BLOCK_SIZE_BYTES {
                    1
                } else {
                    2
                };
                reserve_memory(body_bytes, copy_count * body_bytes)?;
                full_blocks.push(block);
                block = Vec::with_capacity(capacity_bytes);
            }
            let size_bytes = chunk.len().min(block.capacity() - block.len());
            block.extend_from_slice(&chunk[..size_bytes]);
            chunk.advance(size_bytes);
            read_bytes += size_bytes;
        }
    }
    if block.len() == read_bytes {
        return Ok(block.into());
    }
    full_blocks.push(block);
    Ok(full_blocks.concat().into())
}

/// Reads and drops a body, which keeps the connection usable after a refusal.
pub async fn discard_body(
    body: impl Body<Data = Bytes>,
    max_bytes: usize,
) -> Result<(), BodyError> {
    let mut body = pin!(body);
    let mut read_bytes = 0;
    while let Some(chunk) = read_chunk(body.as_mut(), read_bytes, max_bytes).await? {
        read_bytes += chunk.len();
    }
    Ok(())
}

/// Reads the next chunk of a body of which `read_bytes` were read. Returns `None` at its end.
async fn read_chunk(
    mut body: Pin<&mut impl Body<Data = Bytes>>,
    read_bytes: usize,
    max_bytes: usize,
) -> Result<Option<Bytes>, BodyError> {
    let available_bytes = max_bytes - read_bytes;
    if body.size_hint().lower() > available_bytes as u64 {
        return Err(BodyError::TooLarge { max_bytes });
    }
    while let Some(frame) = body.frame().await {
        match frame.map_err(|_| BodyError::Incomplete)?.into_data() {
            Ok(chunk) if chunk.len() > available_bytes => {
                return Err(BodyError::TooLarge { max_bytes });
            }
            Ok(chunk) => return Ok(Some(chunk)),
            Err(_trailers) => {}
        }
    }
    Ok(None)
}

/// Why a body could not be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BodyError {
    /// The body exceeds the caller's limit.
    #[error("body is larger than the limit of {max_bytes} bytes")]
    TooLarge {
        /// The limit.
        max_bytes: usize,
    },
    /// The connection ended early, or the chunked encoding is invalid.
    #[error("body is truncated or has an invalid transfer encoding")]
    Incomplete,
    /// Requests that are being handled hold all of the listener's memory.
    #[error("the server is overloaded: request_memory_mib is exhausted")]
    MemoryExhausted,
}

impl From<BodyError> for Problem {
    fn from(error: BodyError) -> Self {
        let status = match error {
            BodyError::TooLarge { .. } => StatusCode::PAYLOAD_TOO_LARGE,
            BodyError::Incomplete => StatusCode::BAD_REQUEST,
            BodyError::MemoryExhausted => {
                return Problem::new(StatusCode::SERVICE_UNAVAILABLE, error.to_string())
                    .with_retry_after(1);
            }
        };
        Problem::new(status, error.to_string())
    }
}

/// A request body. The body timeout runs until it is read to its end or dropped.
#[derive(Debug)]
pub struct RequestBody(Source);

#[derive(Debug)]
enum Source {
    Hyper(Incoming, Arc<Activity>),
    /// The part that is not yet returned of a body that the fast path has read.
    Complete(Bytes, Arc<Registration>),
}

impl RequestBody {
    pub(crate) fn new(incoming: Incoming, activity: Arc<Activity>) -> Self {
        let has_content = !incoming.is_end_stream();
        activity.has_unread_body.store(has_content, Relaxed);
        activity.enter_phase(if has_content {
            Phase::ReadingBody
        } else {
            Phase::Handling
        });
        Self(Source::Hyper(incoming, activity))
    }

    pub(crate) fn from_bytes(bytes: Bytes, registration: &Arc<Registration>) -> Self {
        Self(Source::Complete(bytes, registration.clone()))
    }

    /// Like [`read_body`], and counts the result toward [`ServerLimits::request_memory_bytes`]
    /// until it is dropped.
    ///
    /// [`ServerLimits::request_memory_bytes`]: crate::ServerLimits::request_memory_bytes
    pub async fn read_to_end(self, max_bytes: usize) -> Result<Bytes, BodyError> {
        let body = self.get_memory_account().read_reserved(self, max_bytes);
        Ok(Bytes::from_owner(body.await?))
    }

    /// Returns the account for other buffers of this request.
    pub fn get_memory_account(&self) -> MemoryAccount {
        MemoryAccount(match &self.0 {
            Source::Hyper(_, activity) => activity.registration.clone(),
            Source::Complete(_, registration) => registration.clone(),
        })
    }
}

/// One connection's part of its listener's memory limit.
pub struct MemoryAccount(Arc<Registration>);

impl MemoryAccount {
    /// Like [`read_body`], for the future response of the request. It counts while it is read.
    pub async fn read_response(
        self,
        body: impl Body<Data = Bytes>,
        max_bytes: usize,
    ) -> Result<Bytes, BodyError> {
        Ok(self.read_reserved(body, max_bytes).await?.bytes.clone())
    }

    async fn read_reserved(
        self,
        body: impl Body<Data = Bytes>,
        max_bytes: usize,
    ) -> Result<ReservedBody, BodyError> {
        let mut reserved = ReservedBody {
            bytes: Bytes::new(),
            reserved_bytes: 0,
            registration: self.0,
        };
        let reserve_memory = |_, memory_bytes| reserved.grow_reservation(memory_bytes);
        reserved.bytes = buffer_body(body, max_bytes, BodyLayout::Blocks, reserve_memory).await?;
        reserved.grow_reservation(reserved.bytes.len())?;
        Ok(reserved)
    }
}

pub(crate) struct ReservedBody {
    bytes: Bytes,
    reserved_bytes: usize,
    registration: Arc<Registration>,
}

impl ReservedBody {
    /// Returns `bytes`, which count until they are dropped. Above the limit, they are still written
    /// if the client takes them at once, and otherwise a connection is evicted.
    pub fn count_response(bytes: Bytes, registration: &Arc<Registration>) -> Bytes {
        let reserved_bytes = bytes.len().min(registration.get_max_response_bytes());
        registration.reserve_body_memory(reserved_bytes);
        Bytes::from_owner(Self {
            bytes,
            reserved_bytes,
            registration: registration.clone(),
        })
    }

    fn grow_reservation(&mut self, total_bytes: usize) -> Result<(), BodyError> {
        let size_bytes = total_bytes.saturating_sub(self.reserved_bytes);
        self.reserved_bytes += size_bytes;
        let is_reserved = self.registration.reserve_body_memory(size_bytes);
        is_reserved.then_some(()).ok_or(BodyError::MemoryExhausted)
    }
}

impl AsRef<[u8]> for ReservedBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for ReservedBody {
    fn drop(&mut self) {
        self.registration.release_body_memory(self.reserved_bytes);
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, hyper::Error>>> {
        let (incoming, activity) = match &mut self.0 {
            Source::Hyper(incoming, activity) => (incoming, activity),
            Source::Complete(bytes, _) => {
                let bytes = Some(std::mem::take(bytes)).filter(|bytes| !bytes.is_empty());
                return Poll::Ready(bytes.map(Frame::data).map(Ok));
            }
        };
        let frame = ready!(Pin::new(&mut *incoming).poll_frame(context));
        if frame.is_none() || incoming.is_end_stream() {
            activity.has_unread_body.store(false, Relaxed);
            activity.advance_phase(Phase::ReadingBody, Phase::Handling);
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        match &self.0 {
            Source::Hyper(incoming, _) => incoming.is_end_stream(),
            Source::Complete(bytes, _) => bytes.is_empty(),
        }
    }

    fn size_hint(&self) -> SizeHint {
        match &self.0 {
            Source::Hyper(incoming, _) => incoming.size_hint(),
            Source::Complete(bytes, _) => SizeHint::with_exact(bytes.len() as u64),
        }
    }
}

impl Drop for RequestBody {
    fn drop(&mut self) {
        if let Source::Hyper(_, activity) = &self.0 {
            activity.advance_phase(Phase::ReadingBody, Phase::Handling);
        }
    }
}

#[cfg(test)]
mod tests {
    use http_body_util::StreamBody;

    use super::*;

    #[tokio::test]
    async fn contiguous_body_reserves_its_declared_length_once() {
        struct ChunkedBody(Bytes);

        impl Body for ChunkedBody {
            type Data = Bytes;
            type Error = ();

            fn poll_frame(
                mut self: Pin<&mut Self>,
                _: &mut Context<'_>,
            ) -> Poll<Option<Result<Frame<Bytes>, ()>>> {
                let chunk = (!self.0.is_empty()).then(|| self.0.split_to(1000));
                Poll::Ready(chunk.map(|chunk| Ok(Frame::data(chunk))))
            }

            fn size_hint(&self) -> SizeHint {
                SizeHint::with_exact(self.0.len() as u64)
            }
        }

        let content = Bytes::from_iter((0..25_000u32).flat_map(u32::to_le_bytes));
        let (body, mut reservations) = (ChunkedBody(content.clone()), Vec::new());
        let result = buffer_body::<BodyError>(body, 1 << 20, BodyLayout::Contiguous, |bytes, _| {
            reservations.push(bytes);
            Ok(())
        });
        assert!(result.await.unwrap() == content);
        assert_eq!(reservations, [content.len()]);
    }

    #[tokio::test]
    async fn body_is_buffered_in_equal_blocks_whatever_its_chunks() {
        let content: Vec<u8> = (0..25_000u32).flat_map(u32::to_le_bytes).collect();
        for chunk_bytes in [1, BLOCK_SIZE_BYTES - 1, BLOCK_SIZE_BYTES, 30_000] {
            let frames = (content.chunks(chunk_bytes))
                .map(|chunk| Ok::<_, ()>(Frame::data(Bytes::copy_from_slice(chunk))));
            let body = StreamBody::new(futures::stream::iter(frames));
            let mut reservations = Vec::new();
            let result =
                buffer_body::<BodyError>(body, 1 << 20, BodyLayout::Blocks, |body_bytes, _| {
                    reservations.push(body_bytes);
                    Ok(())
                });
            assert!(result.await.unwrap() == content);
            let block_count = content.len().div_ceil(BLOCK_SIZE_BYTES);
            let expected = (1..=block_count).map(|count| count * BLOCK_SIZE_BYTES);
            assert_eq!(reservations, Vec::from_iter(expected));
        }
    }
}
