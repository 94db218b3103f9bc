//! `node check-stop`: whether a node can be stopped, or its disk erased, without an outage or a loss.
//!
//! A check announces its stop on the node, and then reads a status that shows the announcement. So of
//! two concurrent checks, at least one counts the other's node as stopped.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use asterism_cluster_api::{ClusterStatus, NodeId, StopRisk};
use asterism_deployment::get_response_status;
use reqwest::Method;
use tokio::time::{Instant, sleep};

use crate::operator_client::OperatorClient;
use crate::terminal::print_line;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A check without risks may exceed its timeout by this much, until a status confirms it.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_PRINTED_RISK_COUNT: usize = 10;

struct StopCheck {
    client: OperatorClient,
    node: NodeId,
    announcement_path: String,
    is_announced: bool,
    /// Only reports after this time can approve the stop.
    start_time: Instant,
}

/// Succeeds once `node` is safe to stop, and otherwise fails after `timeout` with the reasons.
pub async fn check_stop(directory: &Path, node: NodeId, timeout: Duration) -> Result<()> {
    let mut check = StopCheck {
        client: OperatorClient::load(directory)?,
        node,
        announcement_path: format!("/v1/nodes/{node}/stops/{}", rand::random::<u64>()),
        is_announced: false,
        start_time: Instant::now(),
    };
    let result = check.wait_for_approval(timeout).await;
    if result.is_err() {
        check.withdraw_stop().await;
    }
    result?;
    print_line(format_args!("Node {node} is safe to stop."))
}

impl StopCheck {
    async fn wait_for_approval(&mut self, timeout: Duration) -> Result<()> {
        let (node, first_time) = (self.node, Instant::now());
        let describe_failure = || format!("cannot tell whether node {node} is safe to stop");
        loop {
            let (elapsed, max_age) = (first_time.elapsed(), self.start_time.elapsed());
            let is_overdue = elapsed >= timeout.saturating_add(CONFIRMATION_TIMEOUT);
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
                    if !risks.is_empty() {
                        ensure!(elapsed < timeout, describe_risks(node, &risks));
                        self.withdraw_stop().await;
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
