use asterism_cluster_api::NodeId;
use asterism_storage::MemoryDisk;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::*;

use crate::checkpoint::Checkpoint;
use crate::ids::RaftGroupId;
use crate::log::RaftLog;
use crate::replica::Replica;
use crate::replica::raft_group::ELECTION_TICKS;

const VOTER: NodeId = NodeId(1);
const LEARNER: NodeId = NodeId(2);

#[test]
fn sole_voter_sends_nothing_before_its_term_is_durable() {
    let context = &mut create_context();
    let mut log = SharedLog::new("log".into(), u64::MAX);
    let (group, id) = (RaftGroupId::Metadata, ReplicaId::new_initial(VOTER));
    let mut checkpoint = Checkpoint::new_initial(&[VOTER]);
    checkpoint.state.learners = vec![ReplicaId::new_initial(LEARNER)];
    let entries = RaftLog::new(group, id);
    let mut replica = Replica::new(
        group,
        id,
        "replica".into(),
        None,
        checkpoint,
        entries,
        &Default::default(),
    )
    .unwrap();
    replica.consensus.is_active = true;

    for _ in 0..2 * ELECTION_TICKS.end {
        replica.consensus.handle_tick(context, &replica.snapshot, 0);
        replica.poll_consensus(context, &mut log);
    }
    assert!(
        replica
            .consensus
            .propose_entry(EntryKind::Command, Bytes::new())
            .is_some()
    );
    replica.poll_consensus(context, &mut log);
    assert_eq!(context.messages.len(), 0);

    let mut write = log.poll_write(0).unwrap();
    write.execute(&MemoryDisk::new(0)).unwrap();
    log.finish_write(write, false);
    replica.poll_consensus(context, &mut log);
    assert!(matches!(
        context.messages.first(),
        Some((LEARNER, Message::Raft(_, message))) if message.is_append()
    ));
}

fn create_context() -> Context {
    Context::new(
        VOTER,
        Default::default(),
        Default::default(),
        StdRng::seed_from_u64(0),
    )
}
