//! Samples the time from an append to its commit, which is also about the time that a vote takes.

#[derive(Default)]
pub(super) struct CommitTimer {
    sample: Option<Sample>,
    /// The duration of the last sample that was committed in its term.
    pub last_ticks: usize,
}

struct Sample {
    term: u64,
    index: u64,
    age_ticks: usize,
}

impl CommitTimer {
    pub fn handle_tick(&mut self, term: u64, last_index: u64, commit_index: u64) {
        match self.sample.as_mut().filter(|sample| sample.term == term) {
            Some(sample) if sample.index > commit_index => sample.age_ticks += 1,
            Some(sample) => (self.last_ticks, self.sample) = (sample.age_ticks, None),
            None => {
                self.sample = (last_index > commit_index).then_some(Sample {
                    term,
                    index: last_index,
                    age_ticks: 0,
                });
            }
        }
    }
}
