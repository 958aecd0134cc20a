//! What a statement's values depend on, and how that travels to other nodes.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use super::{DateOrder, IntervalStyle, Tzdata, Zone};

/// What a statement's values depend on besides its rows and parameters. The default is UTC in 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(into = "Sent", try_from = "Sent")]
pub struct Context {
    /// The start of the transaction, in microseconds since 1970: `now()`.
    pub now: i64,
    pub zone: Zone,
    pub order: DateOrder,
    pub intervals: IntervalStyle,
    /// The gateway's. Owners and workers go by it, whether or not they have heard of `finalize`.
    pub tzdata: Tzdata,
}

impl Context {
    /// The same, with its own zone and all that it looks up as `tzdata` has them.
    pub fn under(mut self, tzdata: Tzdata) -> Context {
        self.tzdata = tzdata;
        if let Zone::Named(place) = &mut self.zone {
            place.tzdata = tzdata;
        }
        self
    }
}

#[derive(Serialize, Deserialize)]
struct Sent(i64, SentZone, DateOrder, IntervalStyle);

/// The number is the version whose [`Tzdata`] holds.
#[derive(Serialize, Deserialize)]
enum SentZone {
    Fixed5(i32),
    Named5(Cow<'static, str>),
    Fixed6(i32),
    Named6(Cow<'static, str>),
}

impl From<Context> for Sent {
    fn from(Context { now, zone, order, intervals, tzdata }: Context) -> Sent {
        let zone = match (zone, tzdata) {
            (Zone::Fixed(seconds), Tzdata::Version5) => SentZone::Fixed5(seconds),
            (Zone::Named(place), Tzdata::Version5) => SentZone::Named5(place.name().into()),
            (Zone::Fixed(seconds), Tzdata::Version6) => SentZone::Fixed6(seconds),
            (Zone::Named(place), Tzdata::Version6) => SentZone::Named6(place.name().into()),
        };
        Sent(now, zone, order, intervals)
    }
}

impl TryFrom<Sent> for Context {
    type Error = &'static str;

    fn try_from(Sent(now, zone, order, intervals): Sent) -> Result<Context, Self::Error> {
        let tzdata = match zone {
            SentZone::Fixed5(_) | SentZone::Named5(_) => Tzdata::Version5,
            SentZone::Fixed6(_) | SentZone::Named6(_) => Tzdata::Version6,
        };
        let zone = match zone {
            SentZone::Fixed5(seconds) | SentZone::Fixed6(seconds) => Zone::Fixed(seconds),
            SentZone::Named5(name) | SentZone::Named6(name) => {
                Zone::Named(tzdata.place(&name).ok_or("unknown time zone")?)
            }
        };
        Ok(Context { now, zone, order, intervals, tzdata })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Type, Value};

    #[test]
    fn the_receiver_goes_by_the_release_of_the_sender() {
        for (tzdata, utc) in
            [(Tzdata::Version5, "2027-01-09 20:00:00"), (Tzdata::Version6, "2027-01-09 19:00:00")]
        {
            for (zone, text) in
                [("America/Vancouver", "2027-01-09 12:00"), ("UTC", "2027-01-09 12:00 Canada/Pacific")]
            {
                let sent = Context { zone: Zone::parse(zone).unwrap(), ..Context::default() }.under(tzdata);
                let context: Context = postcard::from_bytes(&postcard::to_stdvec(&sent).unwrap()).unwrap();
                let instant = Value::parse(text, &Type::TimestampTz, &context).unwrap();
                assert_eq!((context, &*instant.to_text(&Type::Timestamp, &context)), (sent, utc));
            }
        }
    }

    #[test]
    fn version_5_is_sent_as_its_release_reads_it() {
        let sent = |zone| {
            let context = Context { zone: Zone::parse(zone).unwrap(), ..Context::default() };
            postcard::to_stdvec(&context.under(Tzdata::Version5)).unwrap()
        };
        assert_eq!(sent("UTC"), [0; 5]);
        assert_eq!(sent("Japan"), b"\0\x01\x05Japan\0\0");
    }
}
