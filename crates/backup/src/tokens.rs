//! Where a restored cluster's tokens go on from.

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use lg_client::Client;
use lg_types::{Timestamp, YEAR};

/// For the leaps that the old cluster's clock may have made since the backup, in restarts.
const MARGIN: Duration = Duration::from_secs(3600);
const DAY: Duration = Duration::from_secs(24 * 3600);
/// A greater age more likely comes of a wrong date, and would waste tokens.
const OLDEST: Duration = YEAR.saturating_mul(5);

#[derive(Clone, Copy, PartialEq)]
pub enum Tokens {
    /// Above those of the cluster that was backed up.
    Rise,
    /// As in a new cluster.
    Restart,
}

/// This machine's and the node's, in seconds since 1970.
pub(crate) async fn dates(client: &mut Client) -> Result<[u64; 2]> {
    let node =
        client.run("SELECT greatest(extract(epoch FROM now()), 0)::bigint").await?.only_row()?.get(0)?;
    Ok([SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(), node])
}

/// Too great an age only wastes tokens, so one right date at each end is enough.
pub(crate) fn age(taken: [u64; 2], today: [u64; 2]) -> Duration {
    let ages = taken.into_iter().flat_map(|taken| today.map(|today| today.saturating_sub(taken)));
    ages.map(Duration::from_secs).filter(|age| *age < OLDEST).max().unwrap_or_default()
}

/// Above the backup's `clock`, and given its `age`, above where that clock has got to since.
pub(crate) fn floor(clock: i64, age: Duration) -> Result<Timestamp> {
    let clock = Timestamp(clock as u64);
    ensure!(
        !clock.plus(MARGIN).is_near_the_end(),
        "the backup's cluster had almost run out of tokens, so new ones cannot be higher: \
         reset whatever they fence outside the cluster, and add --restart-tokens"
    );
    // An earlier restore of this backup has used up the margin of its time. So the margin keeps growing, to cover
    // the leaps since then, and ever more slowly, to spare tokens: by a day at one day, and by 19 days at one year.
    let growth = Duration::from_secs((age.as_secs() * DAY.as_secs()).isqrt());
    let floor = clock.plus(MARGIN);
    Ok(Some(floor.plus(age + growth)).filter(|later| !later.is_near_the_end()).unwrap_or(floor))
}

#[cfg(test)]
mod tests {
    use super::*;

    const TAKEN: u64 = 1_800_000_000;

    fn lead(age: Duration) -> Duration {
        let clock = Timestamp::MIN.plus(30 * YEAR);
        floor(clock.0 as i64, age).unwrap().since(clock)
    }

    #[test]
    fn dates_can_only_add_to_the_backups_clock_and_not_much() {
        assert!((YEAR + MARGIN..YEAR + 20 * DAY).contains(&lead(YEAR)));
        for (taken, today) in [(TAKEN, 0), (0, TAKEN), (TAKEN, TAKEN + 80 * YEAR.as_secs())] {
            assert_eq!(lead(age([taken; 2], [today; 2])), MARGIN);
        }
        assert!(floor(i64::MAX - 1, Duration::ZERO).is_err() && floor(-5, DAY).is_err());
    }

    #[test]
    fn one_right_date_at_each_end_gives_the_age() {
        let today = TAKEN + DAY.as_secs();
        assert_eq!(age([today + 5, TAKEN], [today, TAKEN - 5]), DAY);
        assert_eq!(age([TAKEN, 0], [today + 80 * YEAR.as_secs(), today]), DAY);
    }

    #[test]
    fn a_second_restore_passes_a_cluster_that_leapt_after_the_first() {
        let (cold_start, hour) = (Duration::from_secs(20), Duration::from_secs(3600));
        for (first, between) in [(Duration::ZERO, cold_start / 4), (DAY, 3 * cold_start), (YEAR, hour)] {
            assert!(lead(first + between) > lead(first) + between + cold_start, "{first:?}");
        }
    }
}
