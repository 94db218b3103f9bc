//! The other nodes: what their pings show (`table`), the frames to them (`frames`), and the
//! payloads that those omit (`echoes`).

mod echoes;
mod frames;
mod table;

pub(crate) use echoes::EchoFilter;
pub(crate) use frames::{FrameHeader, send_frames};
pub(crate) use table::PeerTable;
