//! Where a restored cluster's tokens go on from.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use lg_client::Client;
use lg_types::{Timestamp, YEAR};
use lg_value::quote_literal;
use serde::{Deserialize, Serialize};

/// For the leaps that the old cluster's clock may have made since the backup, in restarts.
const MARGIN: Duration = Duration::from_secs(3600);
const DAY: Duration = Duration::from_secs(24 * 3600);
/// A greater age more likely comes of a wrong date, and would waste tokens.
const OLDEST: Duration = YEAR.saturating_mul(5);
/// How far two right dates may differ. The margin covers it.
const SKEW: Duration = Duration::from_secs(300);

/// Dates are noted in whole seconds.
const SECOND: Duration = Duration::from_secs(1);

pub(crate) const ADVICE: &str = "new tokens might be below some that were handed out. Ask the systems that they fence \
     for the highest that they have seen, and give it with --highest-token. Give 0 if tokens fence nothing outside the cluster";

pub(crate) const OR_TRUST_DATES: &str = "Or add --trust-dates, if the dates are right and no cluster's clock has made a long leap since the backup";

#[derive(Clone, Copy, PartialEq)]
pub enum Tokens {
    /// Above those of the cluster that was backed up, if an archive or that cluster's own clock shows how far those have got.
    Rise,
    /// The same, if the dates show it.
    RiseByDates,
    /// The same whatever the dates show, since this is the highest that was handed out.
    RiseAbove(u64),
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
    #[serde(default)]
    era: Option<i64>,
}

impl Moment {
    pub async fn now(client: &mut Client) -> Result<Moment> {
        // A transaction's id is a reading of the clock too. A cluster that cannot commit still needs its backup.
        let reading = match client.run("SET statement_timeout = '5s'; SELECT txid_current()").await {
            Ok(id) => id,
            Err(_) => client.run("SELECT leasegrid_clock(1)").await?,
        };
        let clock = reading.only_row()?.get(0)?;
        let [taken, taken_on_node] = dates(client).await?;
        Ok(Moment { clock, taken, taken_on_node, era: era(client).await })
    }

    /// A cluster that has been down may be on old disks, or another may have stood in for it. One that has not has
    /// been issuing tokens all along, and a restore leaves those in order.
    pub async fn check_is_unbroken_since(self, client: &mut Client) -> Result<()> {
        ensure!(
            self.era.is_some() && self.era == era(client).await,
            "the cluster may have been down since the backup, while another stood in for it"
        );
        Ok(())
    }

    /// Whether the cluster has no false record of what came before this. NULL says that it has forgotten all that.
    pub async fn is_remembered(self, client: &mut Client) -> bool {
        let answer = client.run(&format!("SELECT txid_status({})", self.clock)).await;
        answer.is_ok_and(|answer| answer.rows.iter().any(|row| row.text(0) != Some("aborted")))
    }

    /// That of the first backup of the cluster, or of those that it was restored from. It may be this one.
    /// A cluster that cannot save it still needs its backup.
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

    /// Where a restore leaps to, of any backup that counts from this first one. It can be far older than they are,
    /// and the quarter keeps its margin growing fast enough.
    fn line(self, age: Duration) -> Timestamp {
        self.time().plus(lead(age) + age / 4)
    }

    fn bounds(self, time: Timestamp, age: Duration) -> bool {
        time <= self.line(age).plus(SKEW)
    }

    pub fn time(self) -> Timestamp {
        Timestamp(self.clock as u64)
    }

    fn dates(self) -> [Option<Timestamp>; 2] {
        match [self.taken, self.taken_on_node] {
            // The first release noted no date, but its clock followed one.
            [0, 0] => [Some(self.time()), None],
            dates => dates.map(believed),
        }
    }

    /// Too great an age only wastes tokens, so one right date at each end is enough.
    fn age(self, today: [Option<Timestamp>; 2], oldest: Duration) -> Option<Duration> {
        let ages = self.dates().into_iter().flatten().flat_map(|taken| {
            let later = today.into_iter().flatten().filter(move |today| today.plus(SKEW) >= taken);
            later.map(move |today| today.since(taken))
        });
        ages.filter(|age| *age < oldest).max()
    }
}

impl From<lg_archive::Mark> for Moment {
    fn from(mark: lg_archive::Mark) -> Moment {
        let taken = Duration::from_micros(mark.date.max(0) as u64).as_secs();
        Moment { clock: mark.at.0 as i64, taken, taken_on_node: taken, era: None }
    }
}

/// This also speaks for the backups of 0.4.0 and before, which name no era.
pub(crate) async fn was_never_down(client: &mut Client) -> bool {
    era(client).await == Some(0)
}

/// A node of 0.4.0 cannot say.
async fn era(client: &mut Client) -> Option<i64> {
    client.run("SELECT leasegrid_era()").await.ok()?.only_row().ok()?.get(0).ok()
}

fn believed(date: u64) -> Option<Timestamp> {
    Some(Timestamp::of_date(Duration::from_secs(date))).filter(|date| *date > Timestamp::MIN)
}

/// Moves the cluster's clock past the tokens of the cluster that was backed up, and of any other restore.
pub(crate) async fn leap(
    client: &mut Client,
    own: Moment,
    first: Option<Moment>,
    tokens: Tokens,
) -> Result<()> {
    let highest = match tokens {
        Tokens::Rise | Tokens::RiseByDates => None,
        Tokens::RiseAbove(highest) => Some(Timestamp(highest)),
        Tokens::Restart => return Ok(()),
    };
    let today = dates(client).await?;
    let now = raise_clock(client, floor(own, first, today, highest)?).await?;
    forget_first(client).await?;
    // Backups from now on count from `first` too, so that a restore of one leaps no further than one of an earlier
    // backup. Only a clock that is past that line starts a new one.
    if let Some(first) = first
        && first.age(today.map(believed), Duration::MAX).is_some_and(|age| first.bounds(now, age))
    {
        first.first(client).await?;
    }
    Ok(())
}

/// Past where any restore by the dates has leapt to, or the earliest time if they give no age. Without a `first`
/// backup, one may have followed `own` at once.
pub(crate) async fn reach_by_dates(
    client: &mut Client,
    own: Moment,
    first: Option<Moment>,
) -> Result<Timestamp> {
    let today = dates(client).await?.map(believed);
    let floors =
        first.into_iter().chain([own]).filter_map(|first| floor_by_dates(own, Some(first), today).ok());
    Ok(floors.max().map_or(Timestamp::MIN, |floor| floor.plus(MARGIN)))
}

pub(crate) async fn forget_first(client: &mut Client) -> Result<()> {
    Ok(client.run("SELECT leasegrid_first_backup(NULL)").await.map(drop)?)
}

/// Each tablet's owner hears of this reading when the table is created, and issues only higher tokens.
pub(crate) async fn raise_clock(client: &mut Client, floor: Timestamp) -> Result<Timestamp> {
    // With 0 it would wait for every tablet.
    let floor = floor.max(Timestamp(1));
    let raise = format!("SET leasegrid.restoring = on; SELECT leasegrid_clock({floor})");
    Ok(Timestamp(client.run(&raise).await?.only_row()?.get(0)?))
}

pub(crate) fn leaving_enough(floor: Timestamp) -> Result<Timestamp> {
    ensure!(
        !floor.is_near_the_end(),
        "the backup's cluster had almost run out of tokens, so new ones cannot be higher: \
         reset whatever they fence outside the cluster, and add --restart-tokens"
    );
    Ok(floor)
}

/// This machine's and the node's, in seconds since 1970.
async fn dates(client: &mut Client) -> Result<[u64; 2]> {
    let node =
        client.run("SELECT greatest(extract(epoch FROM now()), 0)::bigint").await?.only_row()?.get(0)?;
    Ok([SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(), node])
}

/// Above the backup's `own` clock, and above where that clock has got to since.
fn floor(
    own: Moment,
    first: Option<Moment>,
    today: [u64; 2],
    highest: Option<Timestamp>,
) -> Result<Timestamp> {
    let known = own.time().max(highest.unwrap_or_default());
    let without_dates = leaving_enough(known.plus(MARGIN))?;
    match floor_by_dates(own, first, today.map(believed)) {
        Ok(by_dates) if by_dates >= known => Ok(by_dates),
        Err(cause) if highest.is_none() => Err(cause.context(format!("{ADVICE}. Or correct any wrong date"))),
        _ => Ok(without_dates),
    }
}

/// An earlier restore has used up the margin of its time. So the margin keeps growing, to cover the leaps
/// since then, and ever more slowly, to spare tokens: by a day at one day, and by 19 days at one year.
fn lead(age: Duration) -> Duration {
    MARGIN + age + Duration::from_secs((age.as_secs() * DAY.as_secs()).isqrt())
}

fn floor_by_dates(own: Moment, first: Option<Moment>, today: [Option<Timestamp>; 2]) -> Result<Timestamp> {
    let age = own.age(today, OLDEST).context(
        "by the dates of this machine and of the node, the backup is from the future or over five years old",
    )?;
    let mut floor = own.time().plus(lead(age));
    if let Some(first) = first {
        let between = own.time().since(first.time());
        if let Some(then) = first.age(own.dates(), OLDEST + between) {
            ensure!(
                first.bounds(own.time(), then),
                "the clock of the backup's cluster had run far ahead of its dates, and may have kept doing so"
            );
            // Its clock may have a restore's margin in it. Another on top would pass the line.
            floor = own.time().plus(age + SECOND);
        }
        floor = floor.max(first.line(first.age(today, OLDEST + between).unwrap_or(age + between)));
    }
    ensure!(!floor.is_near_the_end(), "too few tokens are left to allow for the backup's age");
    Ok(floor)
}

#[cfg(test)]
mod tests {
    use super::*;

    const TAKEN: u64 = 1_800_000_000;

    /// Of a backup that was taken `later` than the first, on a cluster that ran throughout.
    fn moment(later: Duration) -> Moment {
        let taken = TAKEN + later.as_secs();
        Moment {
            clock: Timestamp::MIN.plus(30 * YEAR + later).0 as i64,
            taken,
            taken_on_node: taken,
            era: None,
        }
    }

    fn lead_by_dates([taken, taken_on_node]: [u64; 2], today: [u64; 2]) -> Duration {
        let own = Moment { taken, taken_on_node, ..moment(Duration::ZERO) };
        floor(own, None, today, None).unwrap().since(own.time())
    }

    fn lead(age: Duration) -> Duration {
        lead_by_dates([TAKEN; 2], [TAKEN + age.as_secs(); 2])
    }

    #[test]
    fn dates_can_only_add_to_the_backups_clock_and_not_much() {
        assert!((YEAR + MARGIN..YEAR + 20 * DAY).contains(&lead(YEAR)));
        assert_eq!(lead_by_dates([TAKEN; 2], [TAKEN - 60; 2]), MARGIN);
        for clock in [i64::MAX - 1, -5] {
            assert!(floor(Moment { clock, ..moment(DAY) }, None, [TAKEN; 2], Some(Timestamp::MIN)).is_err());
        }
    }

    fn assert_needs_the_highest_token(own: Moment, first: Option<Moment>, today: u64) {
        let refusal = floor(own, first, [today; 2], None).unwrap_err();
        assert!(refusal.to_string().contains("--highest-token"), "{refusal}");
        for highest in [Timestamp::MIN, own.time().plus(30 * DAY)] {
            let floor = floor(own, first, [today; 2], Some(highest)).unwrap();
            assert_eq!(floor, highest.max(own.time()).plus(MARGIN));
        }
    }

    #[test]
    fn dates_that_give_no_age_need_the_highest_token() {
        let year = YEAR.as_secs();
        for today in [0, TAKEN - 600, TAKEN + 6 * year, TAKEN + 80 * year] {
            assert_needs_the_highest_token(moment(Duration::ZERO), None, today);
        }
        for (date, today) in [(0, TAKEN), (5, 10), (5, TAKEN)] {
            assert_needs_the_highest_token(
                Moment { taken: date, taken_on_node: date, ..moment(DAY) },
                None,
                today,
            );
        }
    }

    #[test]
    fn a_clock_that_outran_its_dates_needs_the_highest_token() {
        let own = Moment { clock: moment(4 * DAY).clock, ..moment(DAY) };
        assert_needs_the_highest_token(own, Some(moment(Duration::ZERO)), own.taken + 60);
    }

    #[test]
    fn an_age_that_would_use_up_the_tokens_needs_the_highest_token() {
        let own = Moment { clock: moment(30 * YEAR).clock, ..moment(Duration::ZERO) };
        assert_needs_the_highest_token(own, None, TAKEN + 2 * YEAR.as_secs());
    }

    #[test]
    fn a_backup_without_dates_is_as_old_as_its_clock() {
        let own = Moment { clock: believed(TAKEN).unwrap().0 as i64, taken: 0, taken_on_node: 0, era: None };
        assert_eq!(floor(own, None, [TAKEN + DAY.as_secs(); 2], None).unwrap().since(own.time()), lead(DAY));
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
                floor(moment(later), Some(moment(Duration::ZERO)), [TAKEN + today.as_secs(); 2], None)
                    .unwrap()
            };
            for [one, other] in [[newest - DAY, newest], [newest, newest - DAY]] {
                let reached = floor(one, newest + DAY).plus(between + cold_start);
                assert!(floor(other, newest + DAY + between) > reached, "{one:?}, then {other:?}");
            }
        }
    }

    #[test]
    fn a_restore_passes_an_earlier_one_of_a_restored_clusters_backup() {
        let first = moment(Duration::ZERO);
        let floor =
            |own, today: Duration| floor(own, Some(first), [TAKEN + today.as_secs(); 2], None).unwrap();
        for (age, step) in [(SECOND, SECOND), (YEAR, 10 * SECOND), (DAY, MARGIN), (YEAR, YEAR)] {
            let later = Moment { clock: floor(first, age).plus(step).0 as i64, ..moment(age + step) };
            let second = floor(later, age + 2 * step);
            assert!(second > later.time().plus(step), "{age:?}");
            assert!(floor(first, age + 3 * step) > second.plus(step), "{age:?}");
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
