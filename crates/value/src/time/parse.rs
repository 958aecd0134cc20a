//! Reads dates and times, in the forms that PostgreSQL reads.

use lg_types::{Error, Result, error};

use super::flaw::Flaw;
use super::token::{Token, clock, share, split_fraction, tokens, whole};
use super::zone::parse_offset;
use super::{
    Civil, Context, DAY, DateOrder, HOUR, MINUTE, MONTHS, SECOND, WEEKDAYS, Zone, ZoneName, checked_date,
    timestamp_at,
};
use crate::{Type, Value};

/// Its meaning depends on when it is read.
pub fn is_relative(text: &str) -> bool {
    let text = text.to_ascii_lowercase();
    ["now", "today", "tomorrow", "yesterday"].iter().any(|word| text.contains(word))
}

/// `ty` is a date, a time or either timestamp.
pub fn parse(text: &str, ty: &Type, context: &Context) -> Result<Value> {
    if *ty == Type::Date
        && let Some(date) = plain_date(text.as_bytes())
    {
        return Ok(Value::Date(date.days() as i32));
    }
    convert(text, ty, context).map_err(|flaw| {
        let error = flaw.error(ty, text);
        let fits = |order: &DateOrder| convert(text, ty, &Context { order: *order, ..*context }).is_ok();
        match DateOrder::ALL.into_iter().find(fits) {
            Some(other) => Error {
                message: format!("{}: DateStyle is {}", error.message, context.order),
                ..error
                    .with_detail(format!("If the order is {}, SET DateStyle = '{other}'.", other.in_words()))
            },
            None => error,
        }
    })
}

/// `2027-01-05`, which bulk loads are full of, without the cost of tokens.
fn plain_date(text: &[u8]) -> Option<Civil> {
    let [year @ .., b'-', m1, m2, b'-', d1, d2] = text.as_array::<10>()? else { return None };
    let number = |digits: &[u8]| {
        digits.iter().try_fold(0, |n, &digit| Some(n * 10 + i64::from(char::from(digit).to_digit(10)?)))
    };
    let date = Civil { year: number(year)?, month: number(&[*m1, *m2])?, day: number(&[*d1, *d2])? };
    (date.year > 0 && date.is_valid()).then_some(date)
}

fn convert(text: &str, ty: &Type, context: &Context) -> Result<Value, Flaw> {
    let tokens = tokens(text, |word| {
        ["t", "j"].iter().any(|own| own.eq_ignore_ascii_case(word))
            || position(&MONTHS, word).is_some()
            || ["am", "pm", "today", "tomorrow", "yesterday"].iter().any(|own| own.eq_ignore_ascii_case(word))
    })?;
    if let [Token::Word(word) | Token::Signed { text: word, .. }] = tokens[..]
        && word.eq_ignore_ascii_case("infinity")
    {
        let negative = matches!(tokens[0], Token::Signed { negative: true, .. });
        return match ty {
            Type::Time => Err(Flaw::Syntax),
            Type::Date => Ok(Value::Date(if negative { i32::MIN } else { i32::MAX })),
            _ => Ok(Value::Timestamp(if negative { i64::MIN } else { i64::MAX })),
        };
    }
    let dated = matches!(tokens[..], [Token::Joined(_), Token::Clock(_) | Token::Word("t" | "T"), ..]);
    let mut parts = Parts { context: *context, only_time: *ty == Type::Time && !dated, ..Parts::default() };
    tokens.iter().try_for_each(|&token| parts.read(token))?;
    let time = parts.time_of_day()?;
    if *ty == Type::Time {
        if time > Some(DAY) || parts.packed.is_some_and(|packed| packed / 100 % 100 > 59 || packed % 100 > 60)
        {
            return Err(Flaw::Range);
        }
        // Without a date, a zone that has summer time names no offset.
        let is_placed = if dated {
            parts.days().map(|_| true)?
        } else {
            !matches!(parts.zone, Some(ZoneName::Zone(zone)) if !zone.is_fixed())
        };
        return time.filter(|_| is_placed).map(Value::Time).ok_or(Flaw::Syntax);
    }
    let (days, time) = (parts.days()?, time.unwrap_or(0));
    Ok(match (ty, parts.zone.unwrap_or(ZoneName::Zone(context.zone))) {
        (Type::Date, _) => Value::Date(checked_date(days)?),
        (Type::Timestamp, _) => Value::Timestamp(timestamp_at(days, time)?),
        (_, ZoneName::Zone(zone @ Zone::Fixed(_))) => {
            Value::Timestamp(timestamp_at(days, time - zone.offset(0))?)
        }
        (_, zone) => Value::Timestamp(zone.to_instant(timestamp_at(days, time)?)?),
    })
}

#[derive(Default)]
struct Parts {
    context: Context,
    /// Numbers cannot be a date's.
    only_time: bool,
    year: Option<i64>,
    month: Option<i64>,
    day: Option<i64>,
    /// The year has at most two digits.
    short_year: bool,
    named_month: bool,
    /// `day` counts from the start of the year, and may pass its end.
    ordinal: bool,
    before_christ: Option<bool>,
    time: Option<i64>,
    /// A packed time as `HHMMSS`. Beside a date, PostgreSQL carries over any field of it that is too large.
    packed: Option<i64>,
    afternoon: Option<bool>,
    zone: Option<ZoneName>,
    /// A `T` was read, so a time must follow.
    awaits_time: bool,
}

fn set<T>(slot: &mut Option<T>, value: T) -> Result<(), Flaw> {
    if slot.replace(value).is_none() { Ok(()) } else { Err(Flaw::Syntax) }
}

fn number(digits: &str) -> Result<i64, Flaw> {
    whole::<i32>(digits).map(i64::from)
}

/// Finds a whole name, or its usual short forms.
fn position(names: &[&str], word: &str) -> Option<i64> {
    let longer = ["sept", "tues", "weds", "thur", "thurs"].iter().any(|own| own.eq_ignore_ascii_case(word));
    let word = if longer { &word[..3] } else { word };
    let found =
        names.iter().position(|name| name.eq_ignore_ascii_case(word) || name[..3].eq_ignore_ascii_case(word));
    found.map(|index| index as i64)
}

impl Parts {
    fn has_date(&self) -> bool {
        self.only_time || self.year.is_some() && self.month.is_some() && self.day.is_some()
    }

    fn read(&mut self, token: Token) -> Result<(), Flaw> {
        let must_be_time = std::mem::take(&mut self.awaits_time);
        let starts_date = !self.only_time && self.year.or(self.month).or(self.day).is_none();
        match token {
            Token::Clock(text) => {
                set(&mut self.time, clock(text, false)?.try_into().map_err(|_| Flaw::Range)?)
            }
            Token::Number(text) if must_be_time => self.read_packed_time(text),
            Token::Joined(text) if self.only_time || self.month.and(self.day).is_some() => {
                if text.starts_with(|c: char| c.is_ascii_alphabetic()) && !must_be_time {
                    return set(&mut self.zone, ZoneName::find(text, &self.context)?);
                }
                let (time, offset) = text.split_once('-').ok_or(Flaw::Syntax)?;
                self.read_packed_time(time)
                    .and_then(|()| self.read(Token::Signed { negative: true, text: offset }))
            }
            _ if must_be_time => Err(Flaw::Syntax),
            Token::Joined(text) => self.read_date(text),
            Token::Number(text) if starts_date && text.contains('.') => self.read_date(text),
            Token::Number(text) if text.contains('.') || self.has_date() => self.read_packed_time(text),
            Token::Number(text) if text.len() >= 6 && (starts_date || self.time.is_none()) => {
                let (year, rest) = text.split_at(text.len() - 4);
                self.short_year = year.len() == 2;
                self.set_date(Civil {
                    year: number(year)?,
                    month: number(&rest[..2])?,
                    day: number(&rest[2..])?,
                })
            }
            Token::Number(text) => self.read_number(text),
            Token::Signed { negative, text } => {
                self.set_zone(Zone::Fixed(parse_offset(text)? * if negative { -1 } else { 1 }))
            }
            Token::Word(word) => self.read_word(word),
        }
    }

    fn set_zone(&mut self, zone: Zone) -> Result<(), Flaw> {
        set(&mut self.zone, ZoneName::Zone(zone))
    }

    fn set_date(&mut self, date: Civil) -> Result<(), Flaw> {
        set(&mut self.year, date.year).and(set(&mut self.month, date.month)).and(set(&mut self.day, date.day))
    }

    fn read_date(&mut self, text: &str) -> Result<(), Flaw> {
        let parts = || text.split(['-', '/', '.']).filter(|part| !part.is_empty());
        let is_word = |part: &&str| part.starts_with(|c: char| c.is_ascii_alphabetic());
        for word in parts().filter(is_word) {
            set(&mut self.month, position(&MONTHS, word).ok_or(Flaw::Syntax)? + 1)?;
            self.named_month = true;
        }
        parts().filter(|part| !is_word(part)).try_for_each(|part| self.read_number(part))?;
        if !self.has_date() {
            return Err(Flaw::Syntax);
        }
        // Those who write dates with points put the day first, so the default order would mislead them.
        if self.context.order == DateOrder::Mdy && !self.named_month && matches!(text.find('.'), Some(..=2)) {
            let cause = "is ambiguous, as the day may come first";
            return Err(error!(INVALID_DATETIME_FORMAT, "the date \"{text}\" {cause}").into());
        }
        Ok(())
    }

    /// One field of a date. Which one follows from those before it, its length and the session's order.
    fn read_number(&mut self, digits: &str) -> Result<(), Flaw> {
        let (value, long) = (number(digits)?, digits.len() > 2);
        let may_lead_as_year = long || self.context.order == DateOrder::Ymd;
        let is_year = match (self.year, self.month, self.day) {
            (None, None, None) => may_lead_as_year,
            (None, Some(_), None) => self.named_month && may_lead_as_year,
            (None, Some(_), Some(_)) => true,
            // What was taken for the year of `05-Jan-2027` is its day.
            (Some(day), Some(_), None) if self.named_month && long && self.short_year => {
                (self.year, self.day) = (None, Some(day));
                true
            }
            _ => false,
        };
        match (self.year, self.month, self.day) {
            _ if is_year => (self.year, self.short_year) = (Some(value), !long),
            (Some(_), None, None) if digits.len() == 3 && (1..=366).contains(&value) => {
                (self.month, self.day, self.ordinal) = (Some(1), Some(value), true)
            }
            (None, None, None) if self.context.order == DateOrder::Dmy => self.day = Some(value),
            (_, None, _) => self.month = Some(value),
            _ => set(&mut self.day, value)?,
        }
        Ok(())
    }

    /// `1030`, `103015.5`
    fn read_packed_time(&mut self, text: &str) -> Result<(), Flaw> {
        let (digits, fraction) = split_fraction(text)?;
        let packed = match digits.len() {
            4 => number(digits)? * 100,
            6 => number(digits)?,
            _ => return Err(Flaw::Syntax),
        };
        let (hours, minutes, seconds) = (packed / 10_000, packed / 100 % 100, packed % 100);
        self.packed = Some(packed);
        set(&mut self.time, hours * HOUR + minutes * MINUTE + seconds * SECOND + share(fraction, SECOND))
    }

    fn read_word(&mut self, word: &str) -> Result<(), Flaw> {
        if word.eq_ignore_ascii_case("t") && self.has_date() {
            self.awaits_time = true;
            return Ok(());
        }
        let Context { now, zone, .. } = self.context;
        let today = || zone.to_local(now).div_euclid(DAY);
        match word.to_ascii_lowercase().as_str() {
            "at" | "on" => Ok(()),
            era @ ("ad" | "bc") => set(&mut self.before_christ, era == "bc"),
            half @ ("am" | "pm") => set(&mut self.afternoon, half == "pm"),
            "now" => self.set_instant(now, Zone::Fixed((zone.offset(now) / SECOND) as i32)),
            "allballs" => set(&mut self.time, 0).and(self.set_zone(Zone::Fixed(0))),
            "j" | "jd" | "julian" => Err(Error::unsupported("a Julian day as input").into()),
            "dst" => Err(Error::unsupported("DST after a time zone").into()),
            "epoch" if !self.only_time => self.set_instant(0, Zone::Fixed(0)),
            "today" => self.set_date(Civil::from_days(today())),
            "tomorrow" => self.set_date(Civil::from_days(today() + 1)),
            "yesterday" => self.set_date(Civil::from_days(today() - 1)),
            _ if position(&WEEKDAYS, word).is_some() => Ok(()),
            _ if let Some(index) = position(&MONTHS, word) => {
                // What was taken for the month of `5 Jan` is its day.
                if !std::mem::replace(&mut self.named_month, true) && self.day.is_none() {
                    self.day = self.month.take_if(|day| (1..=31).contains(day));
                }
                set(&mut self.month, index + 1)
            }
            _ => match ZoneName::find(word, &self.context) {
                Ok(zone) => set(&mut self.zone, zone),
                Err(error) if error.state == lg_types::SqlState::FEATURE_NOT_SUPPORTED => Err(error.into()),
                Err(_) => Err(Flaw::Syntax),
            },
        }
    }

    fn set_instant(&mut self, instant: i64, zone: Zone) -> Result<(), Flaw> {
        let local = zone.to_local(instant);
        self.set_date(Civil::from_days(local.div_euclid(DAY)))?;
        set(&mut self.time, local.rem_euclid(DAY)).and(self.set_zone(zone))
    }

    fn time_of_day(&self) -> Result<Option<i64>, Flaw> {
        match (self.time, self.afternoon) {
            _ if self.awaits_time => Err(Flaw::Syntax),
            (None, Some(_)) => Err(Flaw::Syntax),
            (Some(time), Some(pm)) => match self.packed.map_or(time / HOUR, |packed| packed / 10_000) {
                hour @ ..=12 => Ok(Some(time + (i64::from(pm) - hour / 12) * 12 * HOUR)),
                _ => Err(Flaw::Range),
            },
            (None | Some(..=DAY), None) => Ok(self.time),
            (_, None) if self.packed.is_some() => Ok(self.time),
            _ => Err(Flaw::Range),
        }
    }

    fn days(&self) -> Result<i64, Flaw> {
        let (Some(year), Some(month), Some(day)) = (self.year, self.month, self.day) else {
            return Err(Flaw::Syntax);
        };
        let year = match (year, self.before_christ == Some(true)) {
            (_, false) if self.short_year => year + if year < 70 { 2000 } else { 1900 },
            (0, _) => return Err(Flaw::Range),
            (_, true) => 1 - year,
            (_, false) => year,
        };
        let date = Civil { year, month, day };
        if self.ordinal || date.is_valid() { Ok(date.days()) } else { Err(Flaw::Range) }
    }
}
