//! Delays the commits that a writer had stored only locally when it stopped.
//!
//! They have had no receipt, so another relay may have stored their retries as first copies. They leave
//! like any possible duplicate. They are not dropped, so a wrong verdict here cannot lose an envelope.

use crate::state::context::Context;
use crate::state::files::{ConfirmedCount, File, FileState};
use crate::state::lease::Ownership;
use crate::state::peers::Peers;
use crate::window::Window;

/// Classifies the journals of earlier processes that are about to be mixed.
pub(super) fn classify_journals(context: &mut Context) {
    let (now_ms, files) = (context.now_ms(), context.files.iter_mut());
    for (_, file) in files.filter(|(_, file)| file.ownership == Ownership::Owner && !file.is_locked)
    {
        if file.confirmed_count == ConfirmedCount::Unknown {
            let count = find_copied_count(&context.peers, file);
            file.confirmed_count = count.map_or(ConfirmedCount::All, ConfirmedCount::AtMost);
        }
        if let ConfirmedCount::AtMost(count) = file.confirmed_count
            && count <= file.released_count
        {
            (file.confirmed_count, file.is_repeat) = (ConfirmedCount::All, true);
            file.window = Window::new(&context.settings, now_ms, true, false);
        }
    }
}

/// Returns the most envelopes of `file` that a successor has had, if each successor can tell.
fn find_copied_count(peers: &Peers, file: &File) -> Option<u32> {
    if file.is_repeat || file.state != FileState::Complete {
        return None;
    }
    let counts = file.replicas[1..].iter().map(|&index| {
        let (peer, status) = (&peers[index], file.get_view(index).status?);
        (peer.is_reachable() && peer.get_trailer()?.has_intact_copies)
            .then_some(status.held_count.max(status.released_count))
    });
    counts.collect::<Option<Vec<_>>>()?.into_iter().max()
}
