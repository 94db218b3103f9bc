//! Processes that stop, pause, or read a wrong clock.

use asterism_cluster::Event;
use asterism_cluster_api::NodeId;
use rand::RngExt;

use crate::simulation::Simulation;

const WEEK_MS: i64 = 7 * 24 * 3_600_000;

impl Simulation {
    /// The page cache survives, and the peers see their connections reset.
    pub fn inject_crash(&mut self, id: NodeId, duration_ms: u64) {
        self.stop_process(id, duration_ms);
        let peers: Vec<_> = self
            .hosts
            .values()
            .filter_map(|host| Some(host.process.as_ref()?.id))
            .collect();
        peers
            .into_iter()
            .for_each(|peer| self.schedule_input(peer, 6, Event::Disconnect(id)));
    }

    pub fn inject_power_loss(&mut self, id: NodeId, duration_ms: u64) {
        self.stop_process(id, duration_ms);
        self.get_host_mut(id).disk.lose_power();
    }

    pub fn inject_pause(&mut self, id: NodeId, duration_ms: u64) {
        self.get_host_mut(id).paused_until_ms = self.now_ms + duration_ms;
    }

    pub(super) fn inject_clock_jump(&mut self, id: NodeId, duration_ms: u64) {
        self.get_host_mut(id).clock_offset_ms = if self.rng.random() { WEEK_MS } else { -WEEK_MS };
        self.schedule_step(id, duration_ms, move |simulation| {
            simulation.get_host_mut(id).clock_offset_ms = 0
        });
    }

    fn stop_process(&mut self, id: NodeId, duration_ms: u64) {
        self.check_repair_count(id);
        self.get_host_mut(id).process = None;
        self.schedule_step(id, duration_ms, move |simulation| simulation.start_node(id));
    }
}
