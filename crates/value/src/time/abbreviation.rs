//! The abbreviations that a zone has had. In a session of that zone they come before the usual ones: `CST` is China's in Shanghai.

use lg_types::Result;

use super::tzdata::Place;
use super::zone::ABBREVIATIONS;
use super::{Civil, Context, DAY, Zone};

/// What a name in a timestamp or after `AT TIME ZONE` stands for.
#[derive(Clone, Copy)]
pub enum ZoneName {
    Zone(Zone),
    /// One that has had several offsets, as `MSK` has in Moscow.
    Abbreviation(Place, &'static str),
}

/// A stretch of time in which a zone keeps its abbreviation and offset.
pub(super) struct Period {
    /// Up to a day late.
    pub start: i64,
    pub name: String,
    pub seconds: i32,
    pub is_summer: bool,
}

impl Period {
    /// London's `BST` has had one offset, but was once its standard time.
    fn meaning(&self) -> (i32, bool) {
        (self.seconds, self.is_summer)
    }
}

impl ZoneName {
    pub fn find(name: &str, context: &Context) -> Result<ZoneName> {
        if let Zone::Named(zone) = context.zone
            && let Some(first) = named(zone, name).next()
        {
            return Ok(match named(zone, name).all(|other| other.meaning() == first.meaning()) {
                true => ZoneName::Zone(Zone::Fixed(first.seconds)),
                false => ZoneName::Abbreviation(zone, &first.name),
            });
        }
        Zone::find(name, context.tzdata).map(ZoneName::Zone)
    }

    /// The zone itself, or the one that the abbreviation belongs to.
    pub fn zone(self) -> Zone {
        match self {
            ZoneName::Zone(zone) => zone,
            ZoneName::Abbreviation(zone, _) => Zone::Named(zone),
        }
    }

    /// An abbreviation has its latest meaning at that instant, or else its first.
    pub fn at(self, instant: i64) -> Zone {
        let ZoneName::Abbreviation(zone, name) = self else { return self.zone() };
        let present = zone.period_at(instant);
        let latest = named(zone, name).rfind(|period| period.start <= instant);
        let meant =
            Some(&present).filter(|period| period.name == name).or(latest).or(named(zone, name).next());
        Zone::Fixed(meant.unwrap_or(&present).seconds)
    }

    pub fn to_instant(self, local: i64) -> Result<i64> {
        let instant = self.zone().to_instant(local)?;
        match self {
            ZoneName::Zone(_) => Ok(instant),
            ZoneName::Abbreviation(..) => self.at(instant).to_instant(local),
        }
    }
}

impl Zone {
    /// Whether its sessions read each abbreviation that all sessions know as the others do.
    pub fn has_usual_abbreviations(self) -> bool {
        let Zone::Named(zone) = self else { return true };
        ABBREVIATIONS.iter().all(|(name, hours)| named(zone, name).all(|own| own.seconds == hours * 3600))
    }
}

fn named(zone: Place, name: &str) -> impl DoubleEndedIterator<Item = &'static Period> {
    history(zone).iter().filter(move |period| period.name.eq_ignore_ascii_case(name))
}

/// Version 5's library does not list a zone's changes, so it is asked about each day, once. That takes some milliseconds.
fn history(zone: Place) -> &'static [Period] {
    zone.history().get_or_init(|| {
        let [first, last] = [1840, 2040].map(|year| Civil { year, month: 1, day: 1 }.days());
        let mut periods: Vec<Period> = Vec::new();
        for period in (first..last).map(|day| zone.period_at(day * DAY)) {
            let is_new = periods
                .last()
                .is_none_or(|last| (&last.name, last.meaning()) != (&period.name, period.meaning()));
            periods.extend((is_new && !period.name.is_empty()).then_some(period));
        }
        periods
    })
}
