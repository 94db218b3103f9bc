//! A model of `node check-stop` for one operator, who needs no announcements.

use std::cell::RefCell;
use std::rc::Rc;

use asterism_cluster::Event;
use asterism_cluster_api::{AdminCommand, ClusterStatus, NodeCommand, NodeId};

use crate::simulation::Simulation;

const POLL_INTERVAL_MS: u64 = 250;

impl Simulation {
    /// Runs `next_step` once the stop of node `id` is approved.
    pub fn check_stop(&mut self, id: NodeId, next_step: impl FnOnce(&mut Self) + 'static) {
        self.poll_stop_check(id, self.now_ms, Rc::default(), next_step);
    }

    fn poll_stop_check(
        &mut self,
        id: NodeId,
        scrub_id: u64,
        response: Rc<RefCell<Option<ClusterStatus>>>,
        next_step: impl FnOnce(&mut Self) + 'static,
    ) {
        let mut events = Vec::new();
        if let Some(status) = response.take()
            && status.list_stop_risks(id).is_empty()
        {
            if status.list_unscrubbed_nodes(id, scrub_id).is_empty() {
                return next_step(self);
            }
            events.extend(status.list_scrub_targets(id).into_iter().map(|node| {
                let command = AdminCommand::Node(node, NodeCommand::Scrub(scrub_id));
                Event::ExecuteCommand(command, Box::new(|_| {}))
            }));
        }
        let next_response = response.clone();
        events.push(Event::FetchStatus(Box::new(move |status| {
            next_response.replace(status.ok());
        })));
        if let Some(process) = self.select_ready_process() {
            (events.into_iter()).for_each(|event| self.schedule_input(process, 0, event));
        }
        self.schedule_event(POLL_INTERVAL_MS, move |simulation| {
            simulation.poll_stop_check(id, scrub_id, response, next_step)
        });
    }
}
