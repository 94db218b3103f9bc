use asterism_cluster_api::NodeId;
use asterism_storage::MemoryDisk;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::*;

use crate::checkpoint::Checkpoint;
use crate::ids::RaftGroupId;
use crate::log::RaftLog;
use crate::peers::PeerTable;
use crate::replica::Replica;
use crate::replica::raft_group::ELECTION_TICKS;

const VOTER: NodeId = NodeId(1);
const LEARNER: NodeId = NodeId(2);

#[test]
fn sole_voter_sends_nothing_before_its_term_is_durable() {
    let context = &mut create_context();
    let mut log = SharedLog::new("log".into(), u64::MAX);
    let mut checkpoint = Checkpoint::new_initial(&[VOTER]);
    checkpoint.state.learners = vec![ReplicaId::new_initial(LEARNER)];
    let mut replica = create_active_replica(VOTER, checkpoint);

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

#[test]
fn follower_with_a_slow_fsync_reports_a_membership_commit_only_once_it_is_durable() {
    let (context, disk) = (&mut create_context(), MemoryDisk::new(0));
    let mut log = SharedLog::new("log".into(), u64::MAX);
    let nodes = [VOTER, NodeId(2), NodeId(3)];
    let [follower, leader, removed] = nodes.map(|node| ReplicaId::new_initial(node).0);
    let mut replica = create_active_replica(VOTER, Checkpoint::new_initial(&nodes));
    let change = eraftpb::ConfChange {
        change_type: eraftpb::ConfChangeType::RemoveNode,
        node_id: removed,
        ..Default::default()
    };
    let entry = Entry {
        entry_type: eraftpb::EntryType::EntryConfChange,
        term: 2,
        index: 2,
        data: protobuf::Message::write_to_bytes(&change).unwrap().into(),
        ..Default::default()
    };
    // The commit index arrives during the fsync of the entry.
    let mut write = None;
    for (index, entries) in [(1, vec![entry]), (2, Vec::new())] {
        let append = RaftMessage::from_raft(eraftpb::Message {
            msg_type: MessageType::MsgAppend,
            from: leader,
            to: follower,
            term: 2,
            log_term: index,
            index,
            commit: index,
            entries: entries.into(),
            ..Default::default()
        });
        replica.handle_raft_message(append).unwrap();
        replica.poll_consensus(context, &mut log);
        write = write.or_else(|| log.poll_write(0));
    }
    for expected_commit_index in [1, 2] {
        let mut write = write.take().or_else(|| log.poll_write(0)).unwrap();
        write.execute(&disk).unwrap();
        log.finish_write(write, false);
        replica.poll_consensus(context, &mut log);
        let Some((_, Message::Raft(_, response))) = context.messages.pop() else {
            panic!("expected an append response");
        };
        assert_eq!(response.into_raft().unwrap().commit, expected_commit_index);
    }
}

#[test]
fn only_one_of_two_simultaneous_pre_votes_is_granted() {
    let nodes = [1, 2, 3].map(NodeId);
    let mut groups = nodes.map(|node| {
        create_active_replica(node, Checkpoint::new_initial(&nodes))
            .consensus
            .raft
    });
    groups[..2].iter_mut().for_each(RaftGroup::start_campaign);
    for (source, destination) in [(0, 1), (1, 0), (0, 1), (1, 0)] {
        let mut ready = groups[source].take_ready();
        for message in ready.take_persisted_messages() {
            if ReplicaId(message.to).node() == nodes[destination] {
                groups[destination].handle_message(message);
            }
        }
        groups[source].finish_ready(ready);
    }
    assert_eq!(groups.map(|group| group.is_leader()), [true, false, false]);
}

#[test]
fn leader_with_a_slow_fsync_resigns_at_the_first_heartbeat_response_after_a_quorum_check() {
    let (context, nodes) = (&mut create_context(), [1, 2, 3].map(NodeId));
    let mut log = SharedLog::new("log".into(), u64::MAX);
    let peers = &mut PeerTable::new(VOTER, Default::default());
    let mut replica = create_active_replica(VOTER, Checkpoint::new_initial(&nodes));
    let deliver_responses = |replica: &mut Replica, msg_type| {
        for &node in &nodes[1..] {
            replica.consensus.raft.handle_message(eraftpb::Message {
                msg_type,
                from: ReplicaId::new_initial(node).0,
                to: replica.id.0,
                term: 2,
                index: 2,
                ..Default::default()
            });
        }
    };
    replica.consensus.raft.start_campaign();
    for message_type in [
        MessageType::MsgRequestPreVoteResponse,
        MessageType::MsgRequestVoteResponse,
        MessageType::MsgAppendResponse,
    ] {
        deliver_responses(&mut replica, message_type);
        replica.poll_consensus(context, &mut log);
    }
    let raft = &replica.consensus.raft;
    assert_eq!((raft.persisted_index(), raft.commit_index()), (1, 2));
    replica.tick_fsync_lag(context, peers);

    // The entry becomes overdue in the tick of a quorum check.
    for _ in 0..ELECTION_TICKS.start {
        replica.consensus.raft.tick_timers(&mut context.rng, true);
    }
    context.tick_count += 10_000 / crate::tuning::TICK_INTERVAL_MS;
    replica.tick_fsync_lag(context, peers);
    assert!(!replica.consensus.raft.is_transferring_leadership());

    deliver_responses(&mut replica, MessageType::MsgHeartbeatResponse);
    replica.tick_fsync_lag(context, peers);
    assert!(replica.consensus.raft.is_transferring_leadership());
}

fn create_active_replica(node: NodeId, checkpoint: Checkpoint) -> Replica {
    let (group, id) = (RaftGroupId::Metadata, ReplicaId::new_initial(node));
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
    replica
}

fn create_context() -> Context {
    Context::new(
        VOTER,
        Default::default(),
        Default::default(),
        StdRng::seed_from_u64(0),
    )
}

/// raft-rs alone would acknowledge the second append, because its term and index match.
#[test]
fn follower_refuses_a_leader_of_the_same_term_with_another_timeline() {
    use crate::history::{History, HistoryEntry};

    let nodes = [VOTER, NodeId(2), NodeId(3)];
    let create_append = |leader: NodeId| {
        let id = asterism_shard::TimelineId(leader.0.into());
        let data = crate::stored::encode_value(&HistoryEntry::StartTimeline { generation: 0, id });
        let entry = crate::log::LogEntry {
            term: 2,
            kind: EntryKind::History,
            data: data.into(),
        }
        .into_raft(2);
        let mut history = History::default();
        history.record_entry(&entry);
        let mut append = RaftMessage::from_raft(eraftpb::Message {
            msg_type: MessageType::MsgAppend,
            from: ReplicaId::new_initial(leader).0,
            to: ReplicaId::new_initial(VOTER).0,
            term: 2,
            log_term: 1,
            index: 1,
            entries: vec![entry].into(),
            ..Default::default()
        });
        append.timelines = history.timelines;
        append
    };
    let mut replica = create_active_replica(VOTER, Checkpoint::new_initial(&nodes));
    for (leader, expected) in [(nodes[1], true), (nodes[1], true), (nodes[2], false)] {
        let is_accepted = replica.handle_raft_message(create_append(leader)).unwrap();
        assert_eq!(is_accepted, expected, "leader {leader}");
    }
}
