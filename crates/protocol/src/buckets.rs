//! The buckets of a numeric attribute. Boundaries are integers, so every client computes the same.

use serde::{Deserialize, Serialize};

/// Maximum number of buckets between `min` and `max`.
const MAX_BUCKET_COUNT: usize = 200;
const MAX_BOUNDARY_COUNT: usize = MAX_BUCKET_COUNT + 1;

/// Divides the numbers from `min` up to `max`. Two more buckets hold those below and the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Buckets {
    /// The meaning of `step`.
    pub scale: Scale,
    /// The first boundary.
    pub min: i32,
    /// The last boundary.
    pub max: i32,
    /// The width of a bucket.
    pub step: u32,
}

/// How the widths of buckets grow. The discriminant is in the metric's digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scale {
    /// Each width is `step`.
    Linear,
    /// Each width is `step` percent of the lower boundary, rounded down, and at least 1.
    Exponential,
}

/// The ascending boundaries of a numeric attribute. Bucket `i` ends before boundary `i`.
pub struct Boundaries(Vec<i64>);

impl Buckets {
    /// Validates the parameters, and returns the boundaries.
    pub fn compute_boundaries(&self) -> Result<Boundaries, BucketsError> {
        let (mut boundary, max) = (i64::from(self.min), i64::from(self.max));
        let step = i64::from(self.step);
        if self.min >= self.max {
            return Err(BucketsError::EmptyRange(self.min, self.max));
        }
        if step == 0 {
            return Err(BucketsError::ZeroStep);
        }
        if self.scale == Scale::Exponential && self.min < 0 {
            return Err(BucketsError::NegativeMin(self.min));
        }
        let mut boundaries = vec![boundary];
        while boundary < max && boundaries.len() <= MAX_BUCKET_COUNT {
            boundary += match self.scale {
                Scale::Linear => step,
                Scale::Exponential => (boundary * step / 100).max(1),
            };
            boundaries.push(boundary.min(max));
        }
        (boundary >= max)
            .then_some(Boundaries(boundaries))
            .ok_or(BucketsError::Count(self.step))
    }
}

impl Boundaries {
    /// Validates explicit boundaries.
    pub(crate) fn from_list(boundaries: &[i32]) -> Result<Self, BucketsError> {
        if !(1..=MAX_BOUNDARY_COUNT).contains(&boundaries.len()) {
            return Err(BucketsError::BoundaryCount(boundaries.len()));
        }
        match boundaries.windows(2).find(|pair| pair[0] >= pair[1]) {
            Some(pair) => Err(BucketsError::Order(pair[0], pair[1])),
            None => Ok(Self(boundaries.iter().copied().map(i64::from).collect())),
        }
    }

    /// Returns the number of buckets, including the two unbounded ones.
    pub fn bucket_count(&self) -> usize {
        self.0.len() + 1
    }

    /// Returns the first and the last boundary.
    pub fn get_extremes(&self) -> (i64, i64) {
        (self.0[0], self.0[self.0.len() - 1])
    }

    /// Returns the inclusive start and the exclusive end of a bucket. `None` is unbounded.
    pub fn get_range(&self, index: usize) -> (Option<i64>, Option<i64>) {
        (self.0[..index].last().copied(), self.0.get(index).copied())
    }

    /// Returns the value that a client reports for a bucket.
    pub fn format_label(&self, index: usize) -> String {
        match self.get_range(index) {
            (None, _) => format!("<{}", self.0[0]),
            (Some(start), Some(end)) => format!("[{start},{end})"),
            (Some(start), None) => format!(">={start}"),
        }
    }

    /// Returns the index of the bucket of the IEEE 754 double nearest to `text`, if that is finite.
    pub fn find_bucket(&self, text: &str) -> Option<usize> {
        let number: f64 = text.trim_matches(' ').parse().ok()?;
        (number.is_finite()).then(|| {
            self.0
                .partition_point(|&boundary| boundary as f64 <= number)
        })
    }
}

/// Reason why [`Buckets`] or explicit boundaries are invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BucketsError {
    /// `min` is not below `max`.
    #[error("min is {0}, expected less than max {1}")]
    EmptyRange(i32, i32),
    /// `step` is 0.
    #[error("step is 0, expected at least 1")]
    ZeroStep,
    /// An exponential scale starts below 0.
    #[error("min is {0}, expected at least 0 for the exponential scale")]
    NegativeMin(i32),
    /// There are too many buckets.
    #[error("step {0} gives more than {MAX_BUCKET_COUNT} buckets between min and max")]
    Count(u32),
    /// There are no or too many explicit boundaries.
    #[error("boundaries has {0} numbers, expected 1 to {MAX_BOUNDARY_COUNT}")]
    BoundaryCount(usize),
    /// The explicit boundaries do not ascend.
    #[error("boundary {1} follows {0}, expected ascending order")]
    Order(i32, i32),
}
