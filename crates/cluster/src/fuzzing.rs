//! The entry point of the `peer_frame` fuzz target.

use bytes::Bytes;

use crate::message::{Frame, FrameError};

/// Panics unless `input` is refused, or decodes to a frame whose own encoding is stable.
pub fn check_frame(input: &[u8]) {
    let Ok(frame) = Frame::decode(&Bytes::copy_from_slice(input)) else {
        return;
    };
    let encoded = Bytes::from(frame.encode().concat());
    match Frame::decode(&encoded) {
        Err(FrameError::Downgraded(..)) => {}
        result => assert_eq!(
            result.expect("an encoded frame decodes").encode().concat(),
            encoded
        ),
    }
}
