//! Completes a signed configuration that has only the summary of its metric list.

use asterism_envelope::{EpochConfiguration, SignedDocument};

use crate::client::ClientCore;
use crate::state::{ListVersion, MetricList};
use crate::{ClientError, Result};

/// The next request for the configuration asks for the full list.
#[derive(Clone, Copy)]
pub(super) struct ListRequest {
    /// The relay that served the summary.
    relay_index: usize,
    /// `None` if the summary had no valid signature.
    version: Option<ListVersion>,
}

impl ClientCore {
    /// Returns the configuration of `document` with the IDs of the application's metrics, or `None`
    /// if the client must first request the list.
    pub(super) fn resolve_configuration(
        &mut self,
        document: &SignedDocument<'_>,
        relay_index: usize,
    ) -> Result<Option<EpochConfiguration>> {
        let result = self.verify_configuration(document);
        let get_version =
            |configuration: &_| ListVersion::new(configuration, document.get_summary());
        if !document.has_list() {
            // Each request in flight was started after the summary that set `list_request`.
            if self.mixing.list_request.is_some() {
                return Err(ClientError::OutdatedMetricList);
            }
            // A cluster with over two signing keys has no room for signatures of the summary.
            let version = result.as_ref().ok().map(get_version);
            if let (Ok(mut configuration), Some(version)) = (result, version)
                && let Some(list) = &mut self.state.metric_list
                && list.restore_ids(version, &mut configuration, &self.config.metrics)
            {
                return Ok(Some(configuration));
            }
            self.mixing.list_request = Some(ListRequest {
                relay_index,
                version,
            });
            return Ok(None);
        }
        let configuration = result?;
        let version = get_version(&configuration);
        let request =
            (self.mixing.list_request).filter(|request| request.relay_index == relay_index);
        let announced_version = request.and_then(|request| request.version);
        if announced_version.is_some_and(|announced| announced.is_newer_than(&version)) {
            return Err(ClientError::OutdatedMetricList);
        }
        self.state.metric_list = Some(MetricList::new(
            version,
            &configuration,
            &self.config.metrics,
        ));
        Ok(Some(configuration))
    }
}
