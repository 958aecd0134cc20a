//! `inet`: a host's address, with the length of its network's prefix.
//!
//! A value is held as bytes that sort as PostgreSQL's do: the family, the network, the length, and the address.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use crate::Value;

/// As the binary form numbers the families.
const V4: u8 = 2;
const V6: u8 = 3;

#[derive(Clone, Copy)]
pub(crate) struct Inet {
    pub address: IpAddr,
    pub length: u8,
}

fn octets(address: IpAddr) -> Vec<u8> {
    match address {
        IpAddr::V4(own) => own.octets().into(),
        IpAddr::V6(own) => own.octets().into(),
    }
}

fn decimal(digits: &str) -> Option<u8> {
    digits.parse().ok().filter(|_| !digits.starts_with('+'))
}

impl Inet {
    fn of(family: u8, length: u8, octets: &[u8]) -> Option<Inet> {
        let address = match family {
            V4 => <[u8; 4]>::try_from(octets).ok()?.into(),
            V6 => <[u8; 16]>::try_from(octets).ok()?.into(),
            _ => return None,
        };
        Inet::host(address).with_length(length)
    }

    pub fn host(address: IpAddr) -> Inet {
        Inet { address, length: if address.is_ipv4() { 32 } else { 128 } }
    }

    pub fn width(self) -> u8 {
        Inet::host(self.address).length
    }

    fn family(self) -> u8 {
        if self.address.is_ipv4() { V4 } else { V6 }
    }

    pub fn with_length(self, length: u8) -> Option<Inet> {
        (length <= self.width()).then_some(Inet { length, ..self })
    }

    /// Unlike Rust, PostgreSQL allows leading zeros in IPv4, and the octets past a given prefix to be left out.
    pub fn parse(text: &str) -> Option<Inet> {
        let (address, length) = match text.split_once('/') {
            Some((address, length)) => (address, Some(decimal(length)?)),
            None => (text, None),
        };
        if let Ok(address) = address.parse::<Ipv6Addr>() {
            return Inet::of(V6, length.unwrap_or(128), &address.octets());
        }
        let mut octets = address.splitn(4, '.').map(decimal).collect::<Option<Vec<_>>>()?;
        let length = length.unwrap_or(32);
        if usize::from(length / 8) <= octets.len() {
            octets.resize(4, 0);
        }
        Inet::of(V4, length, &octets)
    }

    /// A `cidr`. Without a length, an IPv4 network has that of its class, or of the octets that are given.
    pub fn parse_network(text: &str) -> Option<Inet> {
        let (address, length) =
            text.split_once('/').map_or((text, None), |(address, length)| (address, Some(length)));
        if text.contains(':') {
            return Inet::parse(text).filter(|own| own.is_network());
        }
        let mut octets = address.splitn(4, '.').map(decimal).collect::<Option<Vec<_>>>()?;
        let given = 8 * octets.len() as u8;
        let implied = match octets[..] {
            [224] => 4,
            [192..224, ..] => given.max(24),
            [128..192, ..] => given.max(16),
            [240..=255, ..] => 32,
            _ => given,
        };
        octets.resize(4, 0);
        Inet::of(V4, length.map_or(Some(implied), decimal)?, &octets).filter(|own| own.is_network())
    }

    pub fn is_network(self) -> bool {
        self.address == self.network()
    }

    pub fn to_network(self) -> Inet {
        Inet { address: self.network(), ..self }
    }

    pub fn from_binary(bytes: &[u8]) -> Option<Inet> {
        let ([family, length, _is_cidr, size], octets) = bytes.split_first_chunk()?;
        Inet::of(*family, *length, octets).filter(|_| usize::from(*size) == octets.len())
    }

    pub fn write_binary(self, is_cidr: bool, out: &mut Vec<u8>) {
        out.extend([self.family(), self.length, is_cidr.into(), self.width() / 8]);
        out.extend(octets(self.address));
    }

    pub fn from_held(bytes: &[u8]) -> Option<Inet> {
        let (length, octets) = bytes[bytes.len() / 2..].split_first()?;
        Inet::of(bytes[0], *length, octets)
    }

    /// An address of its family, computed from its own bits and from those that stand for the host.
    pub fn compute(self, bits: impl Fn(u128, u128) -> u128) -> IpAddr {
        let host = u128::MAX.unbounded_shr(u32::from(128 - self.width() + self.length));
        match self.address {
            IpAddr::V4(own) => Ipv4Addr::from_bits(bits(own.to_bits().into(), host) as u32).into(),
            IpAddr::V6(own) => Ipv6Addr::from_bits(bits(own.to_bits(), host)).into(),
        }
    }

    fn network(self) -> IpAddr {
        self.compute(|own, host| own & !host)
    }

    pub fn contains(self, other: Inet) -> bool {
        self.length <= other.length && self.network() == Inet { length: self.length, ..other }.network()
    }

    /// As a cast to text spells it.
    pub fn in_full(self) -> String {
        format!("{}/{}", Inet::host(self.address), self.length)
    }
}

impl From<Inet> for Value {
    fn from(own: Inet) -> Value {
        Value::Bytes(
            [vec![own.family()], octets(own.network()), vec![own.length], octets(own.address)].concat(),
        )
    }
}

impl fmt::Display for Inet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.address {
            IpAddr::V6(own) if let Ok(low @ 0x1_0000..) = u32::try_from(own.to_bits()) => {
                write!(f, "::{}", Ipv4Addr::from_bits(low))?
            }
            address => write!(f, "{address}")?,
        }
        if self.length == self.width() { Ok(()) } else { write!(f, "/{}", self.length) }
    }
}
