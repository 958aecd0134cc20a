//! The conditions on one machine's link.

use std::fmt;
use std::time::Duration;

use serde::Serialize;

#[derive(Clone, Copy, Debug, Serialize, clap::Args)]
pub struct Shape {
    /// Each direction's rate, such as 100mbit or 1gbit, or "none"
    #[arg(long, default_value = "1gbit", value_parser = parse_rate)]
    pub rate: Rate,
    /// Each direction's cap on packets a second, however small they are [default: none]
    #[arg(long, value_parser = clap::value_parser!(u64).range(100..=1_000_000))]
    pub packets: Option<u64>,
    /// How long the queue in front of a capped link can get before it drops packets
    #[arg(long, default_value = "500ms", value_parser = parse_duration)]
    pub queue: Duration,
    /// Round trip added between two machines that both have this shape; each delays what it sends by half
    #[arg(long, default_value = "0ms", value_parser = parse_duration)]
    pub rtt: Duration,
    /// A random extra delay of up to this much on what the machine sends, keeping packets in order
    #[arg(long, default_value = "0ms", value_parser = parse_duration)]
    pub jitter: Duration,
    /// Percent of the packets sent to other machines that are lost
    #[arg(long, default_value = "0", value_parser = parse_percent)]
    pub loss: f64,
}

/// Bits a second, or `None` for no cap.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Rate(pub Option<u64>);

impl Shape {
    pub fn delays(&self) -> bool {
        !(self.rtt + self.jitter).is_zero()
    }

    pub fn is_faster_than(&self, bits: u64) -> bool {
        self.rate.0.is_none_or(|rate| rate > bits)
    }

    /// The `tc` queue for either direction.
    pub fn qdisc(&self) -> String {
        // Packets are capped by charging each at least its share of the rate, which must fit in 16 bits.
        let of_largest = self.packets.map(|packets| packets * 8 * u64::from(u16::MAX));
        let Some(bits) = self.rate.0.into_iter().chain(of_largest).min() else {
            return "pfifo limit 10000".into();
        };
        let least = self.packets.map_or(0, |packets| bits / 8 / packets);
        let bytes_in = |time: Duration| (bits as f64 / 8.0 * time.as_secs_f64()) as u64;
        let burst = bytes_in(Duration::from_micros(500)).max(8192).max(4 * least);
        format!(
            "tbf rate {bits}bit burst {burst} mpu {least} limit {}",
            bytes_in(self.queue).clamp(burst, u32::MAX.into())
        )
    }

    /// How many packets the kernel may handle as one, as a network card would. That saves CPU, but they
    /// queue and drop as one, so they must fit the queue's burst.
    pub fn segments(&self) -> u64 {
        let is_alone = self.loss > 0.0 || self.packets.is_some();
        if is_alone { 1 } else { self.rate.0.map_or(44, |bits| (bits / 25_000_000).clamp(1, 44)) }
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.rate.0 {
            Some(bits) => write!(f, "{} Mbit/s, {:?} queue", bits as f64 / 1e6, self.queue)?,
            None => write!(f, "uncapped")?,
        }
        if let Some(packets) = self.packets {
            write!(f, ", {packets} packets a second")?;
        }
        for (name, time) in [("round trip", self.rtt), ("jitter", self.jitter)] {
            if !time.is_zero() {
                write!(f, ", {time:?} {name}")?;
            }
        }
        if self.loss > 0.0 { write!(f, ", {}% loss", self.loss) } else { Ok(()) }
    }
}

/// A number in `range`, once it is multiplied by the unit that follows it.
fn parse_quantity(text: &str, units: &[(&str, f64)], range: std::ops::RangeInclusive<f64>) -> Option<f64> {
    let scaled = |(unit, scale): &(&str, f64)| Some(text.strip_suffix(unit)?.parse::<f64>().ok()? * scale);
    units.iter().find_map(scaled).filter(|value| range.contains(value))
}

fn parse_rate(text: &str) -> Result<Rate, &'static str> {
    match parse_quantity(text, &[("kbit", 1e3), ("mbit", 1e6), ("gbit", 1e9)], 1e5..=1e11) {
        Some(bits) => Ok(Rate(Some(bits as u64))),
        None if text == "none" => Ok(Rate(None)),
        None => Err("expected a rate from 100kbit to 100gbit, or none"),
    }
}

pub fn parse_duration(text: &str) -> Result<Duration, &'static str> {
    let seconds = parse_quantity(text, &[("us", 1e-6), ("ms", 1e-3), ("s", 1.0)], 0.0..=10.0);
    seconds.map(Duration::from_secs_f64).ok_or("expected a time of up to 10s, such as 500us or 20ms")
}

fn parse_percent(text: &str) -> Result<f64, &'static str> {
    parse_quantity(text, &[("%", 1.0), ("", 1.0)], 0.0..=100.0).ok_or("expected a percentage from 0 to 100")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantities_need_a_unit_and_a_sane_size() {
        assert_eq!(parse_rate("2.5gbit").unwrap().0, Some(2_500_000_000));
        assert_eq!(parse_duration("20ms"), Ok(Duration::from_millis(20)));
        assert_eq!(parse_percent("1%"), Ok(1.0));
        for bad in ["", "5", "-1ms", "NaNms", "infs", "1gbit; reboot", "0mbit"] {
            assert!(parse_rate(bad).is_err() && parse_duration(bad).is_err(), "{bad}");
        }
    }
}
