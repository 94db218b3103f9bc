//! Connects the relay to the session tokens of `asterism-enrollment`. All of it is skipped while they are off.

use asterism_enrollment::{EvaluationCharge, PeerTransport, ValidToken};
use asterism_envelope::Upload;
use asterism_http::{OCTET_STREAM, Problem, Request, Response, build_response};
use bytes::Bytes;

use super::Mixing;
use super::environment::RelayEnvironment;
use super::peers::read_message;

/// Precedes the name of the relay that is to record a message's claims.
pub(super) const CLAIMS_PATH_PREFIX: &str = "/v1/claims/";

impl Mixing {
    pub fn requires_tokens(&self) -> bool {
        self.tokens.as_ref().is_some_and(|gate| gate.is_required())
    }

    /// Fails if tokens are required and `text` is not a valid one.
    pub fn verify_token(&self, text: Option<&str>) -> Result<Option<ValidToken>, Problem> {
        (self.tokens.as_ref()).map_or(Ok(None), |gate| gate.verify_token(text))
    }

    /// Returns whether `token` pays for `upload`. Otherwise its address does.
    pub async fn pay_for_upload(
        &self,
        token: Option<ValidToken>,
        upload: Upload<'_>,
    ) -> Result<bool, Problem> {
        match self.tokens.as_ref().zip(token) {
            // The box keeps the future of every request small.
            Some((gate, token)) => {
                Box::pin(gate.pay_for_upload(token, upload.compute_receipt())).await
            }
            None => Ok(false),
        }
    }

    /// The equivalent of [`Self::pay_for_upload`] for blinded `elements`.
    pub async fn pay_for_evaluation(
        &self,
        token: Option<ValidToken>,
        elements: &[u8],
    ) -> Result<Option<EvaluationCharge>, Problem> {
        match self.tokens.as_ref().zip(token) {
            Some((gate, token)) => Box::pin(gate.pay_for_evaluation(token, elements)).await,
            None => Ok(None),
        }
    }

    pub(super) async fn answer_claims(&self, request: Request) -> Result<Response, Problem> {
        let homes = self.tokens.as_ref().and_then(|gate| gate.homes());
        let homes = homes
            .ok_or_else(|| crate::routes::build_unavailable("relay.enrollment.mode is off"))?;
        self.environment.peers.authenticate_sender(&request)?;
        let message = read_message(request).await?;
        Ok(build_response(
            OCTET_STREAM,
            homes.answer_claims(&message).await,
        ))
    }
}

#[async_trait::async_trait]
impl PeerTransport for RelayEnvironment {
    async fn send_claims(&self, name: &str, message: Bytes) -> Option<Bytes> {
        let path = [CLAIMS_PATH_PREFIX, name].concat();
        self.peers
            .post_message(name, &path, vec![message])
            .await
            .ok()
    }
}
