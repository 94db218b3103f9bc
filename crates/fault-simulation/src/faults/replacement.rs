//! Replaces a storage node through the operator's commands.

use asterism_cluster::Event;
use asterism_cluster_api::{AdminCommand, NodeId};

use crate::simulation::{Host, Simulation, create_member};

impl Simulation {
    pub(super) fn inject_replacement(&mut self, _: NodeId, _: u64) {
        if !self.faults.is_replacing {
            let old = self.select_storage_node();
            self.replace_node(old);
        }
    }

    /// Adds a storage node, then removes `old`.
    pub fn replace_node(&mut self, old: NodeId) {
        self.faults.is_replacing = true;
        let new = NodeId(self.hosts.keys().next_back().expect("there is a node").0 + 1);
        self.execute_command(
            AdminCommand::AddNode(create_member(new, true)),
            move |simulation| {
                simulation
                    .hosts
                    .insert(new, Host::new(true, &mut simulation.rng));
                simulation.start_node(new);
                simulation.execute_command(AdminCommand::RemoveNode(old), move |simulation| {
                    simulation.wait_for_removal(old)
                });
            },
        );
    }

    /// Repeats `command` until it succeeds, then runs `next_step`.
    pub fn execute_command(
        &mut self,
        command: AdminCommand,
        next_step: impl FnOnce(&mut Self) + 'static,
    ) {
        self.retry_request(
            move |report_success| {
                Event::ExecuteCommand(
                    command.clone(),
                    Box::new(|result| report_success(result.is_ok())),
                )
            },
            next_step,
        );
    }

    fn wait_for_removal(&mut self, id: NodeId) {
        self.retry_request(
            move |report_success| {
                Event::FetchStatus(Box::new(move |status| {
                    report_success(
                        status.is_ok_and(|status| {
                            status.nodes.iter().all(|node| node.member.id != id)
                        }),
                    )
                }))
            },
            move |simulation| {
                simulation.hosts.remove(&id);
                simulation.faults.is_replacing = false;
            },
        );
    }

    /// Sends `request` to a random node every second until it reports success.
    pub fn retry_request(
        &mut self,
        request: impl Fn(Box<dyn FnOnce(bool)>) -> Event + 'static,
        next_step: impl FnOnce(&mut Self) + 'static,
    ) {
        let has_succeeded = std::rc::Rc::new(std::cell::Cell::new(false));
        if let Some(process) = self.select_ready_process() {
            let flag = has_succeeded.clone();
            self.schedule_input(
                process,
                0,
                request(Box::new(move |is_success| flag.set(is_success))),
            );
        }
        self.schedule_event(1000, move |simulation| match has_succeeded.get() {
            true => next_step(simulation),
            false => simulation.retry_request(request, next_step),
        });
    }
}
