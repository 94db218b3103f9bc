//! Moves the window of a file when its sources arrive, its epoch's close is near, or its owner changes.
//!
//! The departure times are fixed fractions of the window. Each holder derives a move from the released
//! envelopes and the epoch's schedule, which are durable and known to both, so no move is stored.

use asterism_protocol::Epoch;

use super::departures::Departures;
use crate::SpoolSettings;
use crate::data::record::Record;
use crate::state::context::Context;
use crate::state::epochs::Deadlines;
use crate::state::files::File;
use crate::state::lease::{Ownership, UnseenDelivery};
use crate::window::Window;

/// Corrects the windows after a start, ends the wait for sources that have arrived, and shortens the
/// waits before a close.
pub(crate) fn update_windows(context: &mut Context) {
    let (now, now_ms) = (context.now, context.now_ms());
    let Context {
        settings,
        record,
        files,
        sources,
        clock,
        peers,
        ..
    } = context;
    let is_corrected = clock.update_offsets(peers, now);
    let slewed_offset_ms = clock.get_slewed_offset_ms(now);
    for (id, file) in files.iter_mut() {
        if is_corrected && file.ownership != Ownership::Owner {
            file.load_window(clock.get_median_offset_ms(now));
        }
        // The window of a copy must not pass while its owner still waits for sources.
        if file.window.is_waiting_for_sources(now_ms)
            && sources.are_sufficient(settings, id.epoch)
            && (file.ownership == Ownership::Owner || file.released_count > 0)
        {
            let last_index = file.released_count.checked_sub(1);
            let fraction = last_index.map_or(0.0, |index| get_fraction(file, index));
            (file.window).end_deferral(settings, file.is_repeat, fraction, now_ms);
        }
        let find_deadline_ms = |offset_ms| find_deadline_ms(settings, record, id.epoch, offset_ms);
        let mut deadline_ms = find_deadline_ms(slewed_offset_ms);
        // The cluster confirms a step of the clock. The envelopes still need time to mix.
        if record.get_epoch(id.epoch).is_draining() {
            let earliest_ms = now_ms + settings.get_max_delay_ms();
            deadline_ms = deadline_ms.min(find_deadline_ms(now.get_offset_ms()).max(earliest_ms));
        }
        if deadline_ms < file.window.end_ms {
            // The wait before the start shrinks before the length does.
            let start_ms = (file.window.start_ms).min(deadline_ms - settings.get_max_delay_ms());
            let fraction = file.window.to_fraction(now_ms as f64);
            (file.window).move_rest(fraction, start_ms.max(now_ms).min(deadline_ms), deadline_ms);
        }
    }
}

/// Returns the monotonic time at which every window of `epoch` ends, by the clock with `offset_ms`.
pub(crate) fn find_deadline_ms(
    settings: &SpoolSettings,
    record: &Record,
    epoch: Epoch,
    offset_ms: i64,
) -> i64 {
    record.get_schedule(epoch).map_or(i64::MAX, |schedule| {
        (-offset_ms).saturating_add_unsigned(Deadlines::new(settings, &schedule, epoch).delivery_ms)
    })
}

/// Spreads the overdue envelopes of a file that this relay takes over, because a burst would link the
/// reports of an upload. Those that the last owner may have delivered are the most exposed, because a
/// collector recognizes duplicates, so their window may also end later.
pub(crate) fn adopt_window(
    settings: &SpoolSettings,
    file: &mut File,
    unseen_delivery: Option<UnseenDelivery>,
    deadline_ms: i64,
    now_ms: i64,
) {
    let merge_end_ms = now_ms + settings.get_merge_period_ms();
    let end_ms = match unseen_delivery {
        Some(UnseenDelivery::Complete) => {
            file.is_repeat = true;
            file.window.is_deferred = false;
            let repeat_window = Window::new(settings, file.window.received_ms, true, false);
            (repeat_window.end_ms).max(now_ms + settings.get_max_delay_ms())
        }
        Some(UnseenDelivery::Partial) if !file.is_extended => file.window.end_ms.max(merge_end_ms),
        // A large segment mixes enough envelopes, and a close leaves no time.
        None if !settings.is_small_segment(file.size_bytes) || deadline_ms < merge_end_ms => return,
        _ => file.window.end_ms,
    };
    // A backlog keeps its order.
    if now_ms < end_ms {
        file.is_extended |=
            unseen_delivery == Some(UnseenDelivery::Partial) && end_ms > file.window.end_ms;
        let fraction = get_fraction(file, file.released_count);
        let fraction = fraction.min(file.window.to_fraction(now_ms as f64));
        (file.window).move_rest(fraction, file.window.start_ms.max(now_ms), end_ms);
    }
}

/// Returns the departure of the envelope at `index`. Those of a journal are not drawn yet.
fn get_fraction(file: &File, index: u32) -> f64 {
    match file.is_segment {
        true => Departures::new(file.departure_seed, file.envelope_count, index).get_fraction(),
        false => 0.0,
    }
}
