//! Functions and operators on `inet`.

use lg_types::{Error, Result, error};

use super::{Call, Table};
use crate::inet::Inet;

pub const TABLE: Table = &[
    ("host(inet) text", |c| Ok(Inet::host(c.inet(0)?.address).to_string().into())),
    ("abbrev(inet) text", |c| Ok(c.inet(0)?.to_string().into())),
    ("family(inet) int4", |c| Ok(if c.inet(0)?.address.is_ipv4() { 4 } else { 6 }.into())),
    ("inet_same_family(inet, inet) bool", |c| Ok((c.inet(0)?.width() == c.inet(1)?.width()).into())),
    ("masklen(inet) int4", |c| Ok(i64::from(c.inet(0)?.length).into())),
    ("network(inet) cidr", |c| Ok(c.inet(0)?.to_network().into())),
    ("abbrev(cidr) text", |_| Err(Error::unsupported("the function abbrev(cidr)"))),
    ("set_masklen(inet, int4) inet; set_masklen(cidr, int4) cidr", |c| {
        let (own, wanted) = (c.inet(0)?, c.int(1)?);
        let length = if wanted == -1 { Some(own.width()) } else { wanted.try_into().ok() };
        let changed = length.and_then(|length| own.with_length(length));
        let changed = changed.map(|own| if c.expr.ty == crate::Type::Cidr { own.to_network() } else { own });
        Ok(changed.ok_or_else(|| error!(INVALID_PARAMETER_VALUE, "invalid mask length: {wanted}"))?.into())
    }),
    ("netmask(inet) inet", |c| Ok(Inet::host(c.inet(0)?.compute(|_, host| !host)).into())),
    ("hostmask(inet) inet", |c| Ok(Inet::host(c.inet(0)?.compute(|_, host| host)).into())),
    ("broadcast(inet) inet", |c| {
        c.inet(0).map(|own| Inet { address: own.compute(|own, host| own | host), ..own }.into())
    }),
    (">>=(inet, inet) bool", |c| Ok(c.inet(0)?.contains(c.inet(1)?).into())),
    ("<<=(inet, inet) bool", |c| Ok(c.inet(1)?.contains(c.inet(0)?).into())),
    (">>(inet, inet) bool", |c| Ok(surrounds(c.inet(0)?, c.inet(1)?).into())),
    ("<<(inet, inet) bool", |c| Ok(surrounds(c.inet(1)?, c.inet(0)?).into())),
    ("&&(inet, inet) bool", |c| {
        let (left, right) = (c.inet(0)?, c.inet(1)?);
        Ok((left.contains(right) || right.contains(left)).into())
    }),
];

fn surrounds(outer: Inet, inner: Inet) -> bool {
    outer.length < inner.length && outer.contains(inner)
}

impl Call<'_> {
    fn inet(&self, index: usize) -> Result<Inet> {
        Inet::from_held(self.bytes(index)?).ok_or_else(|| Error::internal("a malformed inet"))
    }
}
