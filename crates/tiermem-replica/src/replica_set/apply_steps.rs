//! Selects the one follower that applies a step of its deferred commands in a round. The event loop polls
//! the sockets between two rounds, so a read waits for one step, and not for the batches of all followers.

use std::collections::{BTreeSet, VecDeque};

use tiermem_proto::ShardId;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum StepOwner {
    /// The step of this round has been used.
    #[default]
    Nobody,
    /// No follower was queued, so the first that has due commands needs no further round.
    Anybody,
    Follower(ShardId),
}

#[derive(Default)]
pub(super) struct ApplySteps {
    /// The followers that wait for a step, in order.
    queue: VecDeque<ShardId>,
    queued_ids: BTreeSet<ShardId>,
    owner: StepOwner,
}

impl ApplySteps {
    pub fn has_queued_followers(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Returns the queued follower that gets the step of the new round, which must poll it.
    pub fn begin_round(&mut self) -> Option<ShardId> {
        let id = self.queue.pop_front().inspect(|id| _ = self.queued_ids.remove(id));
        self.owner = id.map_or(StepOwner::Anybody, StepOwner::Follower);
        id
    }

    /// Returns whether the follower `id` gets the step of this round.
    pub fn take_step(&mut self, id: ShardId) -> bool {
        let is_granted = [StepOwner::Anybody, StepOwner::Follower(id)].contains(&self.owner);
        if is_granted {
            self.owner = StepOwner::Nobody;
        }
        is_granted
    }

    pub fn queue_follower(&mut self, id: ShardId) {
        if self.queued_ids.insert(id) {
            self.queue.push_back(id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_followers_get_one_step_a_round_in_rotation() {
        let (mut steps, mut granted_ids) = (ApplySteps::default(), Vec::new());
        for _ in 0..7 {
            steps.begin_round();
            for id in [1, 2, 3].map(ShardId) {
                granted_ids.extend(steps.take_step(id).then_some(id.0));
                steps.queue_follower(id);
            }
        }
        assert_eq!(granted_ids, [1, 1, 2, 3, 1, 2, 3]);
        assert_eq!(std::iter::from_fn(|| steps.begin_round()).count(), 3);
        assert!(!steps.has_queued_followers() && steps.take_step(ShardId(9)));
    }
}
