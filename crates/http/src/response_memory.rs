//! Counts a response toward the listener's memory limit until it is written.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};

use crate::activity::HalfCloseGuard;
use crate::body::ReservedBody;
use crate::eviction::Registration;

/// The estimate for each stream or blocked connection covers a buffer of this size.
const MAX_UNCOUNTED_BYTES: usize = 4 << 10;

/// The extension of a response whose buffer exists anyway, and so needs no memory of its own.
#[derive(Clone, Copy)]
pub(crate) struct SharedBuffer;

/// A response body whose buffers count until the connection drops them.
pub(crate) struct CountedBody<B> {
    body: Pin<Box<B>>,
    /// `None` for a [`SharedBuffer`].
    registration: Option<Arc<Registration>>,
    _half_close: Option<HalfCloseGuard>,
}

impl<B> CountedBody<B> {
    pub fn wrap_response(
        response: hyper::Response<B>,
        registration: &Arc<Registration>,
        half_close: Option<HalfCloseGuard>,
    ) -> hyper::Response<Self> {
        let registration = (!is_shared(&response)).then(|| registration.clone());
        response.map(|body| Self {
            body: Box::pin(body),
            registration,
            _half_close: half_close,
        })
    }
}

impl<B: Body<Data = Bytes>> Body for CountedBody<B> {
    type Data = Bytes;
    type Error = B::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, B::Error>>> {
        let frame = ready!(self.body.as_mut().poll_frame(context));
        let count_bytes = |bytes: Bytes| match &self.registration {
            Some(registration) if bytes.len() > MAX_UNCOUNTED_BYTES => {
                ReservedBody::count_response(bytes, registration)
            }
            _ => bytes,
        };
        Poll::Ready(frame.map(|frame| Ok(frame?.map_data(count_bytes))))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

/// Counts the response of an HTTP/2 stream. Returns `None` if its connection holds too much
/// already: an eviction would also end the streams of a relay's other clients.
pub(crate) fn count_stream_response(
    response: hyper::Response<Bytes>,
    registration: &Arc<Registration>,
) -> Option<hyper::Response<Bytes>> {
    if is_shared(&response) || response.body().len() <= MAX_UNCOUNTED_BYTES {
        return Some(response);
    }
    (registration.can_hold_response())
        .then(|| response.map(|bytes| ReservedBody::count_response(bytes, registration)))
}

fn is_shared<B>(response: &hyper::Response<B>) -> bool {
    response.extensions().get::<SharedBuffer>().is_some()
}
