//! From a date to the cluster's time, by the pairs of both that rounds have at their ends.
//!
//! The two do not keep step: the time stands still while all nodes are down and leaps as they start, and dates get corrected.

use std::time::Duration;

use futures::TryStreamExt;
use lg_types::{Result, Timestamp, error};

use crate::sections::Change;
use crate::{Mark, Rounds};

/// How far the moment that is restored may be from the date that was asked for.
const TOLERANCE: Duration = Duration::from_secs(3);

impl Mark {
    /// The time at `date`, had the two kept step from here.
    fn carried_to(self, date: i64) -> Timestamp {
        let between = Duration::from_micros(date.abs_diff(self.date));
        if date > self.date { self.at.plus(between) } else { self.at.minus(between) }
    }

    fn is_in_step_with(self, other: Mark) -> bool {
        // Two restarts may cancel out.
        self.era.zip(other.era).is_none_or(|(own, other)| own == other)
            && (other.at.minus(TOLERANCE)..=other.at.plus(TOLERANCE)).contains(&self.carried_to(other.date))
    }

    /// The earliest and latest time that `date` may have been, in the round from here `until` there.
    fn bounds(self, until: Mark, date: i64) -> [Timestamp; 2] {
        let carried = |mark: Mark| mark.carried_to(date).max(self.at).min(until.at);
        let is_near = |mark: &Mark| Duration::from_micros(date.abs_diff(mark.date)) <= TOLERANCE;
        match [self, until].into_iter().find(is_near) {
            _ if self.is_in_step_with(until) => [self, until].map(carried),
            Some(near) => [carried(near); 2],
            // Nothing tells how many steps there were, or which way each went.
            None => [self.at, until.at],
        }
    }
}

impl Rounds<'_> {
    /// `date` is in microseconds since 1970. It fails if some change may have come on either side of that.
    pub async fn time_at(&self, date: i64) -> Result<Timestamp> {
        let times = self.possible_times(date).await?;
        let Some((&early, &late)) = times.iter().min().zip(times.iter().max()) else {
            return Err(self.not_reached().await);
        };
        if late.since(early) > TOLERANCE {
            let (all, _) = self.changes([early, late], &[], |_| true).await?;
            let mut sections = self.archive.without_lists(all.into_values().flatten().collect());
            while let Some(section) = sections.try_next().await? {
                if self
                    .archive
                    .unpack::<Change>(&section)
                    .await?
                    .iter()
                    .any(|&(at, ..)| early < at && at <= late)
                {
                    return Err(error!(
                        INVALID_PARAMETER_VALUE,
                        "the archive cannot tell which commits came before that date, since the cluster was down or a \
                         clock leapt around then: give --to-clock a time from {early} to {late}"
                    ));
                }
            }
        }
        Ok(early)
    }

    /// There are none for a date after the last round.
    async fn possible_times(&self, date: i64) -> Result<Vec<Timestamp>> {
        let (mut times, mut next) = (Vec::new(), None);
        let mut stretches =
            Vec::from_iter(self.first_from(Timestamp::MIN).await?.zip(self.last_by(Timestamp::MAX).await?));
        while let Some((first, last)) = stretches.pop() {
            let (after, until) = match futures::try_join!(self.read_sound(first), self.read_sound(last))? {
                (Some(first), Some(last)) => (first.after, last.until),
                _ if first == last => continue,
                (sound, _) => {
                    stretches.extend(match sound {
                        Some(_) => self.last_before(last).await?.map(|last| (first, last)),
                        None => self.first_after(first).await?.map(|first| (first, last)),
                    });
                    continue;
                }
            };
            let has_date = (after.date..=until.date).contains(&date);
            if first < last && (has_date || !after.is_in_step_with(until)) {
                let middle = Timestamp(first.0.midpoint(last.0));
                stretches.extend(self.first_after(middle).await?.map(|first| (first, last)));
                stretches.extend(self.last_by(middle).await?.map(|last| (first, last)));
            } else if has_date {
                times.extend(after.bounds(until, date));
            } else if date < after.date {
                next.get_or_insert(after);
            }
        }
        match next.filter(|_| times.is_empty()) {
            Some(next) => Err(error!(
                SNAPSHOT_TOO_OLD,
                "the archive has no changes of that moment: the next are of {next}"
            )),
            None => Ok(times),
        }
    }
}
