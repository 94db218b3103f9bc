//! `node check-stop`: whether a node can be stopped, or its disk erased, without an outage or a loss.
//!
//! A check announces its stop on the node, and then reads a status that shows the announcement. So of
//! two concurrent checks, at least one counts the other's node as stopped.
//!
//! Before that, the nodes that remain verify their files, since any of them may have unnoticed damage.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use asterism_cluster_api::{ClusterStatus, NodeId, StopRisk};
use asterism_deployment::get_response_status;
use futures::future::join_all;
use reqwest::Method;
use tokio::time::{Instant, sleep, timeout};

use super::node::print_archive_step;
use crate::operator_client::OperatorClient;
use crate::terminal::print_line;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A check without risks may exceed its timeout by this much, until a status confirms it. The same
/// time is allowed after each progress of the scrubs.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(15);
const SCRUB_REQUEST_INTERVAL: Duration = Duration::from_secs(5);
/// A node that hangs must not delay the next requests to the others until their scrubs expire.
const SCRUB_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_PRINTED_RISK_COUNT: usize = 10;

struct StopCheck {
    client: OperatorClient,
    node: NodeId,
    announcement_path: String,
    is_announced: bool,
    /// Only reports after this time can approve the stop.
    start_time: Instant,
    scrub_id: u64,
    scrub_request_time: Option<Instant>,
    /// The total step count of the awaited scrubs, and when it last changed.
    scrub_progress: (u64, Instant),
}

/// Succeeds once `node` is safe to stop, and otherwise fails after `timeout` with the reasons.
pub async fn check_stop(directory: &Path, node: NodeId, timeout: Duration) -> Result<()> {
    let mut check = StopCheck {
        client: OperatorClient::load(directory)?,
        node,
        announcement_path: format!("/v1/nodes/{node}/stops/{}", rand::random::<u64>()),
        is_announced: false,
        start_time: Instant::now(),
        // Every JSON parser reads an ID of this size exactly.
        scrub_id: rand::random_range(0..1 << 53),
        scrub_request_time: None,
        scrub_progress: (0, Instant::now()),
    };
    let result = check.wait_for_approval(timeout).await;
    if result.is_err() {
        check.withdraw_stop().await;
    }
    result?;
    print_line(format_args!("Node {node} is safe to stop."))?;
    print_archive_step(directory, node)
}

impl StopCheck {
    async fn wait_for_approval(&mut self, timeout: Duration) -> Result<()> {
        let (node, first_time) = (self.node, Instant::now());
        let describe_failure = || format!("cannot tell whether node {node} is safe to stop");
        loop {
            let (elapsed, max_age) = (first_time.elapsed(), self.start_time.elapsed());
            let mut is_overdue = elapsed >= timeout.saturating_add(CONFIRMATION_TIMEOUT)
                && self.scrub_progress.1.elapsed() >= CONFIRMATION_TIMEOUT;
            match self.client.get_status().await {
                Err(error) if elapsed >= timeout || get_response_status(&error).is_some() => {
                    return Err(error.context(describe_failure()));
                }
                Err(_) => {}
                Ok(status) => {
                    ensure!(
                        node.0 > 0 && node < status.next_node_id,
                        "the cluster has never had a node {node}"
                    );
                    let risks = status.list_stop_risks(node);
                    let announcement = status
                        .find_node(node)
                        .and_then(|target| target.is_stop_announced);
                    let unscrubbed_nodes = status.list_unscrubbed_nodes(node, self.scrub_id);
                    is_overdue &= !self.record_scrub_progress(&status, &unscrubbed_nodes);
                    if !risks.is_empty() {
                        ensure!(elapsed < timeout, describe_risks(node, &risks));
                        self.withdraw_stop().await;
                    } else if let Some(other) = unscrubbed_nodes.first() {
                        ensure!(
                            !is_overdue,
                            "{}: node {other} makes no progress in verifying its files",
                            describe_failure()
                        );
                        self.request_scrubs(&status)
                            .await
                            .with_context(describe_failure)?;
                    } else if announcement.is_some_and(|is_shown| !is_shown || !self.is_announced) {
                        match self.announce_stop().await {
                            Err(error) if is_overdue || is_refusal(&error) => {
                                return Err(error.context(describe_failure()));
                            }
                            _ => {}
                        }
                    } else if is_newer_than(&status, max_age) {
                        return Ok(());
                    }
                }
            }
            ensure!(
                !is_overdue,
                "{}: no recent status confirms it",
                describe_failure()
            );
            // Two checks that have both withdrawn must not announce together again.
            sleep(POLL_INTERVAL.mul_f64(rand::random_range(0.5..1.5))).await;
        }
    }

    /// Returns whether `status` shows progress of the scrubs of `nodes`.
    fn record_scrub_progress(&mut self, status: &ClusterStatus, nodes: &BTreeSet<NodeId>) -> bool {
        let scrubs = nodes.iter().filter_map(|&node| status.find_scrub(node));
        let step_count = scrubs.map(|scrub| scrub.step_count).sum();
        let has_progress = step_count != self.scrub_progress.0;
        if has_progress {
            self.scrub_progress = (step_count, Instant::now());
        }
        has_progress
    }

    /// Starts the scrubs, or keeps them from expiring. Fails only if a request is refused.
    async fn request_scrubs(&mut self, status: &ClusterStatus) -> Result<()> {
        if (self.scrub_request_time).is_some_and(|time| time.elapsed() < SCRUB_REQUEST_INTERVAL) {
            return Ok(());
        }
        self.scrub_request_time = Some(Instant::now());
        let (client, scrub_id) = (&self.client, self.scrub_id);
        let request_scrub = |node| async move {
            let path = format!("/v1/nodes/{node}/scrubs/{scrub_id}");
            let response = client.send_request(Method::PUT, &path, |request| request);
            timeout(SCRUB_REQUEST_TIMEOUT, response).await.ok()?.err()
        };
        let nodes = status.list_scrub_targets(self.node);
        let errors = join_all(nodes.into_iter().map(request_scrub)).await;
        let refusal = errors.into_iter().flatten().find(is_refusal);
        refusal.map_or(Ok(()), Err)
    }

    async fn announce_stop(&mut self) -> Result<()> {
        self.is_announced = false;
        let path = &self.announcement_path;
        self.client
            .send_request(Method::PUT, path, |request| request)
            .await?;
        (self.is_announced, self.start_time) = (true, Instant::now());
        Ok(())
    }

    async fn withdraw_stop(&mut self) {
        if std::mem::take(&mut self.is_announced) {
            // The announcement also ends by itself.
            let path = &self.announcement_path;
            _ = self
                .client
                .send_request(Method::DELETE, path, |request| request)
                .await;
        }
    }
}

fn is_refusal(error: &anyhow::Error) -> bool {
    get_response_status(error).is_some_and(|status| status.is_client_error())
}

fn describe_risks(node: NodeId, risks: &[StopRisk]) -> String {
    let printed = risks.iter().take(MAX_PRINTED_RISK_COUNT);
    let mut lines: Vec<_> = printed.map(ToString::to_string).collect();
    if risks.len() > lines.len() {
        lines.push(format!("and {} more", risks.len() - lines.len()));
    }
    format!("node {node} is not safe to stop:\n  {}", lines.join("\n  "))
}

/// Returns whether every node that is up has reported within `duration`. A machine that lost its
/// power just before the command counts as up until its pings time out.
fn is_newer_than(status: &ClusterStatus, duration: Duration) -> bool {
    Duration::from_millis(status.age_ms) < duration
}
