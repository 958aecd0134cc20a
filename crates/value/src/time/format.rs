//! Writes dates and times in the ISO style.

use std::fmt;

use super::{Civil, DAY, HOUR, MINUTE, SECOND, Zone, is_finite, is_finite_date};

fn infinity(negative: bool, out: &mut Vec<u8>) {
    out.extend_from_slice(if negative { b"-infinity" } else { b"infinity" });
}

fn padded(number: u64, width: usize, out: &mut Vec<u8>) {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(number);
    out.extend(std::iter::repeat_n(b'0', width.saturating_sub(digits.len())));
    out.extend_from_slice(digits.as_bytes());
}

pub fn year_of_era(year: i64) -> i64 {
    if year > 0 { year } else { 1 - year }
}

/// Writes the date, then `rest`, then the era if it is not ours.
fn dated(days: i64, out: &mut Vec<u8>, rest: impl FnOnce(&mut Vec<u8>)) {
    let date = Civil::from_days(days);
    padded(year_of_era(date.year) as u64, 4, out);
    for part in [date.month as u8, date.day as u8] {
        out.extend([b'-', b'0' + part / 10, b'0' + part % 10]);
    }
    rest(out);
    if date.year <= 0 {
        out.extend_from_slice(b" BC");
    }
}

pub fn date(days: i32, out: &mut Vec<u8>) {
    if is_finite_date(days) { dated(days.into(), out, |_| {}) } else { infinity(days < 0, out) }
}

pub fn time(micros: u64, out: &mut Vec<u8>) {
    let (seconds, fraction) = (micros / SECOND as u64, micros % SECOND as u64);
    padded(seconds / 3600, 2, out);
    for part in [(seconds / 60 % 60) as u8, (seconds % 60) as u8] {
        out.extend([b':', b'0' + part / 10, b'0' + part % 10]);
    }
    if fraction != 0 {
        out.push(b'.');
        padded(fraction, 6, out);
        while out.pop_if(|last| *last == b'0').is_some() {}
    }
}

/// With `json`, in the form that XML Schema gives timestamps.
pub fn timestamp(micros: i64, zone: Option<Zone>, json: bool, out: &mut Vec<u8>) {
    if !is_finite(micros) {
        return infinity(micros < 0, out);
    }
    let offset = zone.map(|zone| zone.offset(micros));
    let local = micros + offset.unwrap_or(0);
    dated(local.div_euclid(DAY), out, |out| {
        out.push(if json { b'T' } else { b' ' });
        time(local.rem_euclid(DAY) as u64, out);
        match offset {
            None => {}
            Some(0) => out.extend_from_slice(b"+00"),
            Some(offset) => out.extend(Offset(offset).to_string().bytes()),
        }
        if json && offset.is_some_and(|offset| offset % HOUR == 0) {
            out.extend_from_slice(b":00");
        }
    });
}

/// Microseconds east of Greenwich: `+01`, `-03:30`.
pub struct Offset(pub i64);

impl fmt::Display for Offset {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let size = self.0.abs();
        write!(f, "{}{:02}", if self.0 < 0 { '-' } else { '+' }, size / HOUR)?;
        for (unit, larger) in [(MINUTE, HOUR), (SECOND, MINUTE)] {
            if size % larger != 0 {
                write!(f, ":{:02}", size / unit % 60)?;
            }
        }
        Ok(())
    }
}
