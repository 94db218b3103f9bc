//! The core's actions as plain C data.

use asterism_client_core::{Action, Event};
use zeroize::Zeroizing;

use crate::AsterismBytes;
use crate::stored_state::append_checksum;

/// What the application must do next.
#[repr(u32)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AsterismActionKind {
    /// Poll again after `delay_ms`, or after any other call.
    Wait,
    /// Replace the stored state with `data`, atomically and durably, then call
    /// `asterism_handle_save_result`. It contains secrets and plaintext measurements.
    SaveState,
    /// Start a GET of the URL `text`, and keep polling. Pass its result on with `request_id`.
    SendGet,
    /// The same for a POST with the body `data`.
    SendPost,
    /// `report_count` reports are durable on the servers. A measurement outside a private metric's
    /// sample counts too, because the sample is secret.
    Acknowledged,
    /// A measurement of the metric `text` was dropped. `data` is the reason, such as "Expired".
    Dropped,
    /// A step failed with the message `text`, and will be retried.
    Failed,
}

/// One action. Its bytes are valid until the same thread's next `asterism_poll_action` on this
/// client, or until `asterism_close`.
#[repr(C)]
pub struct AsterismAction {
    /// Selects the fields that apply.
    pub kind: AsterismActionKind,
    /// For `WAIT`.
    pub delay_ms: u64,
    /// For `SEND_GET` and `SEND_POST`.
    pub request_id: u64,
    /// For `ACKNOWLEDGED`.
    pub report_count: usize,
    /// UTF-8, without a terminator.
    pub text: AsterismBytes,
    /// A state, a body or a reason.
    pub data: AsterismBytes,
}

/// Owns the bytes of one action.
#[derive(Default)]
pub(crate) struct ActionBuffers {
    text: String,
    data: Zeroizing<Vec<u8>>,
}

impl ActionBuffers {
    pub fn convert_action(&mut self, action: Action) -> AsterismAction {
        let (mut delay_ms, mut request_id, mut report_count) = (0, 0, 0);
        let kind = match action {
            Action::Wait(delay) => {
                delay_ms = u64::try_from(delay.as_millis()).unwrap_or(u64::MAX);
                AsterismActionKind::Wait
            }
            Action::SaveState(state) => {
                self.data = append_checksum(&state);
                AsterismActionKind::SaveState
            }
            Action::SendRequest(id, request) => {
                (request_id, self.text) = (id.0, request.url);
                request.body.map_or(AsterismActionKind::SendGet, |body| {
                    self.data = body.into();
                    AsterismActionKind::SendPost
                })
            }
            Action::Notify(Event::Acknowledged(count)) => {
                report_count = count;
                AsterismActionKind::Acknowledged
            }
            Action::Notify(Event::Dropped(measurement)) => {
                self.data = format!("{:?}", measurement.reason).into_bytes().into();
                self.text = measurement.metric_name;
                AsterismActionKind::Dropped
            }
            Action::Notify(Event::Failed(error)) => {
                self.text = error.to_string();
                AsterismActionKind::Failed
            }
        };
        AsterismAction {
            kind,
            delay_ms,
            request_id,
            report_count,
            text: AsterismBytes::new(self.text.as_bytes()),
            data: AsterismBytes::new(&self.data),
        }
    }
}
