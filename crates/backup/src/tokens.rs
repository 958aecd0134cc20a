//! Where a restored cluster's tokens go on from.

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use lg_client::Client;
use lg_types::{Timestamp, YEAR};
use lg_value::quote_literal;
use serde::{Deserialize, Serialize};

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

/// When a backup was taken.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Moment {
    /// Above every token that was issued before the snapshot.
    pub clock: i64,
    /// When `clock` was read, in seconds since 1970. Zero if that is unknown.
    #[serde(default)]
    taken: u64,
    /// The same, by the date of the node.
    #[serde(default)]
    taken_on_node: u64,
}

impl Moment {
    pub async fn now(client: &mut Client) -> Result<Moment> {
        let clock = client.run("SELECT leasegrid_clock(0)").await?.only_row()?.get(0)?;
        let [taken, taken_on_node] = dates(client).await?;
        Ok(Moment { clock, taken, taken_on_node })
    }

    /// That of the cluster's first backup since its last restore, which may be this one. A cluster that cannot
    /// save it still needs its backup.
    pub async fn first(self, client: &mut Client) -> Result<Moment> {
        let note = quote_literal(&serde_json::to_string(&self)?);
        let ask = format!("SET statement_timeout = '10s'; SELECT leasegrid_first_backup({note})");
        match client.run(&ask).await {
            Ok(first) => Ok(serde_json::from_str(&first.only_row()?.get::<String>(0)?)?),
            Err(cause) => {
                eprintln!("Tokens may fall if an older backup is restored before this one: {cause}");
                Ok(self)
            }
        }
    }

    fn time(self) -> Timestamp {
        Timestamp(self.clock as u64)
    }

    /// Too great an age only wastes tokens, so one right date at each end is enough.
    fn age(self, today: [u64; 2], oldest: Duration) -> Duration {
        let ages =
            [self.taken, self.taken_on_node].map(|taken| today.map(|today| today.saturating_sub(taken)));
        ages.into_iter()
            .flatten()
            .map(Duration::from_secs)
            .filter(|age| *age < oldest)
            .max()
            .unwrap_or_default()
    }
}

/// Moves the cluster's clock past the tokens of the cluster that was backed up, and of any other restore.
pub(crate) async fn leap(client: &mut Client, own: Moment, first: Option<Moment>) -> Result<()> {
    let floor = floor(own, first, dates(client).await?)?;
    // Each tablet's owner hears of this reading when the table is created, and issues only higher tokens.
    client.run(&format!("SELECT leasegrid_clock({floor})")).await?;
    // Backups from now on must pass this leap as well.
    client.run("SELECT leasegrid_first_backup(NULL)").await?;
    Ok(())
}

/// This machine's and the node's, in seconds since 1970.
async fn dates(client: &mut Client) -> Result<[u64; 2]> {
    let node =
        client.run("SELECT greatest(extract(epoch FROM now()), 0)::bigint").await?.only_row()?.get(0)?;
    Ok([SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(), node])
}

/// Above the backup's `own` clock, and given its age, above where that clock has got to since.
fn floor(own: Moment, first: Option<Moment>, today: [u64; 2]) -> Result<Timestamp> {
    let least = own.time().plus(MARGIN);
    ensure!(
        !least.is_near_the_end(),
        "the backup's cluster had almost run out of tokens, so new ones cannot be higher: \
         reset whatever they fence outside the cluster, and add --restart-tokens"
    );
    // An earlier restore has used up the margin of its time. So the margin keeps growing, to cover the leaps
    // since then, and ever more slowly, to spare tokens: by a day at one day, and by 19 days at one year.
    let lead = |age: Duration| MARGIN + age + Duration::from_secs((age.as_secs() * DAY.as_secs()).isqrt());
    // That restore may have been of another backup, so all count from the first. It can be far older, and
    // the quarter keeps its margin growing fast enough.
    let shared = first.map(|first| {
        let age = first.age(today, OLDEST + own.time().since(first.time()));
        first.time().plus(lead(age) + age / 4)
    });
    let floors = shared.into_iter().chain([own.time().plus(lead(own.age(today, OLDEST)))]);
    Ok(floors.filter(|floor| !floor.is_near_the_end()).max().unwrap_or(least).max(least))
}

#[cfg(test)]
mod tests {
    use super::*;

    const TAKEN: u64 = 1_800_000_000;

    /// Of a backup that was taken `later` than the first, on a cluster that ran throughout.
    fn moment(later: Duration) -> Moment {
        let taken = TAKEN + later.as_secs();
        Moment { clock: Timestamp::MIN.plus(30 * YEAR + later).0 as i64, taken, taken_on_node: taken }
    }

    fn lead_by_dates([taken, taken_on_node]: [u64; 2], today: [u64; 2]) -> Duration {
        let own = Moment { taken, taken_on_node, ..moment(Duration::ZERO) };
        floor(own, None, today).unwrap().since(own.time())
    }

    fn lead(age: Duration) -> Duration {
        lead_by_dates([TAKEN; 2], [TAKEN + age.as_secs(); 2])
    }

    #[test]
    fn dates_can_only_add_to_the_backups_clock_and_not_much() {
        assert!((YEAR + MARGIN..YEAR + 20 * DAY).contains(&lead(YEAR)));
        for (taken, today) in [(TAKEN, 0), (0, TAKEN), (TAKEN, TAKEN + 80 * YEAR.as_secs())] {
            assert_eq!(lead_by_dates([taken; 2], [today; 2]), MARGIN);
        }
        for clock in [i64::MAX - 1, -5] {
            assert!(floor(Moment { clock, ..moment(DAY) }, None, [TAKEN; 2]).is_err());
        }
    }

    #[test]
    fn one_right_date_at_each_end_gives_the_age() {
        let today = TAKEN + DAY.as_secs();
        assert_eq!(lead_by_dates([today + 5, TAKEN], [today, TAKEN - 5]), lead(DAY));
        assert_eq!(lead_by_dates([TAKEN, 0], [today + 80 * YEAR.as_secs(), today]), lead(DAY));
    }

    #[test]
    fn a_restore_passes_an_earlier_one_of_any_other_backup() {
        let (cold_start, between) = (Duration::from_secs(20), Duration::from_secs(90));
        for newest in [DAY, YEAR, 8 * YEAR] {
            let floor = |later, today: Duration| {
                floor(moment(later), Some(moment(Duration::ZERO)), [TAKEN + today.as_secs(); 2]).unwrap()
            };
            for [one, other] in [[newest - DAY, newest], [newest, newest - DAY]] {
                let reached = floor(one, newest + DAY).plus(between + cold_start);
                assert!(floor(other, newest + DAY + between) > reached, "{one:?}, then {other:?}");
            }
        }
    }

    #[test]
    fn a_second_restore_passes_a_cluster_that_leapt_after_the_first() {
        let (cold_start, hour) = (Duration::from_secs(20), Duration::from_secs(3600));
        for (first, between) in [(Duration::ZERO, cold_start / 4), (DAY, 3 * cold_start), (YEAR, hour)] {
            assert!(lead(first + between) > lead(first) + between + cold_start, "{first:?}");
        }
    }
}
