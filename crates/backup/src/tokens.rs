//! Where a restored cluster's tokens go on from.

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use lg_types::{Timestamp, YEAR};

/// For the leaps that the old cluster's clock may have made since the backup, in restarts.
const MARGIN: Duration = Duration::from_secs(3600);
/// A greater age more likely comes of a wrong date, and would waste tokens.
const OLDEST: Duration = YEAR.saturating_mul(5);

#[derive(Clone, Copy, PartialEq)]
pub enum Tokens {
    /// Above those of the cluster that was backed up.
    Rise,
    /// As in a new cluster.
    Restart,
}

/// In seconds since 1970.
pub(crate) fn date() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// Above the backup's `clock` whatever the dates, and if they are right, above where that clock has got to since.
pub(crate) fn floor(clock: i64, taken: u64, today: u64) -> Result<Timestamp> {
    let age = Some(Duration::from_secs(today.saturating_sub(taken))).filter(|age| *age < OLDEST);
    let floor = Timestamp(clock as u64).plus(MARGIN);
    ensure!(
        !floor.is_near_the_end(),
        "the backup's cluster had almost run out of tokens, so new ones cannot be higher: \
         reset whatever they fence outside the cluster, and add --restart-tokens"
    );
    Ok(Some(floor.plus(age.unwrap_or_default())).filter(|later| !later.is_near_the_end()).unwrap_or(floor))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dates_can_only_add_to_the_backups_clock_and_not_much() {
        let (clock, taken, year) = (Timestamp::MIN.plus(30 * YEAR), 1_800_000_000, YEAR.as_secs());
        let lead = |taken, today| floor(clock.0 as i64, taken, today).unwrap().since(clock);
        assert_eq!(lead(taken, taken + year), YEAR + MARGIN);
        assert_eq!([lead(taken, 0), lead(0, taken), lead(taken, taken + 80 * year)], [MARGIN; 3]);
        assert!(floor(i64::MAX - 1, taken, taken).is_err() && floor(-5, taken, taken).is_err());
    }
}
