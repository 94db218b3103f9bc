//! The framing of a connection, on truncated and modified streams.

use super::*;

/// A frame, a keepalive and another frame.
const STREAM: &[u8] = b"\0\0\0\x05first\0\0\0\0\0\0\0\x06second";

async fn read_frames(mut stream: &[u8]) -> (Vec<Bytes>, io::Error) {
    let mut frames = Vec::new();
    loop {
        match read_frame(&mut stream, Keepalive::from_protocol(None)).await {
            Ok(frame) => frames.push(frame),
            Err(error) => return (frames, error),
        }
    }
}

#[tokio::test]
async fn truncated_stream_yields_only_complete_frames() {
    for size_bytes in 0..=STREAM.len() {
        let frame_count = [9, 13, 23].partition_point(|&end_offset| end_offset <= size_bytes);
        let (frames, error) = read_frames(&STREAM[..size_bytes]).await;
        assert_eq!(frames, ["first", "", "second"][..frame_count]);
        assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
    }
}

#[tokio::test]
async fn frames_of_a_modified_stream_stay_within_its_size() {
    for bit_index in 0..8 * STREAM.len() {
        let mut stream = STREAM.to_vec();
        stream[bit_index / 8] ^= 1 << (bit_index % 8);
        let (frames, _) = read_frames(&stream).await;
        let size_bytes: usize = frames.iter().map(|frame| 4 + frame.len()).sum();
        assert!(size_bytes <= STREAM.len(), "bit_index={bit_index}");
    }
}

#[tokio::test]
async fn frame_above_the_limit_is_refused_by_its_size_field() {
    for (size_bytes, expected_kind) in [
        (MAX_FRAME_BYTES, io::ErrorKind::UnexpectedEof),
        (MAX_FRAME_BYTES + 1, io::ErrorKind::Other),
    ] {
        let (_, error) = read_frames(&(size_bytes as u32).to_be_bytes()).await;
        assert_eq!(error.kind(), expected_kind);
    }
}
