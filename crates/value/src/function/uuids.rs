//! Functions that make a `uuid`. Those in `public` belong to extensions, and the binder allows them once that is created.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::UNIX_EPOCH;

use lg_types::{Error, Result};
use md5::{Digest, Md5};
use ring::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};
use ring::rand::{SecureRandom, SystemRandom};
use uuid::{Builder, Uuid};

use super::{Call, Table};
use crate::Value;

pub const TABLE: Table = &[
    (
        "gen_random_uuid() uuid volatile; uuidv4() uuid volatile; public.gen_random_uuid() uuid volatile; \
         public.uuid_generate_v4() uuid volatile",
        |_| value(Builder::from_random_bytes(random_bytes()?).into_uuid()),
    ),
    ("uuidv7() uuid volatile", |_| uuid_of_now()),
    ("public.uuid_generate_v1() uuid volatile; public.uuid_generate_v1mc() uuid volatile", |_| {
        let since_1970 = UNIX_EPOCH.elapsed().map_err(Error::internal)?.as_nanos() / 100;
        let ticks = uuid::timestamp::UUID_TICKS_BETWEEN_EPOCHS + since_1970 as u64;
        let [high, low, mut node @ ..] = random_bytes::<8>()?;
        // The multicast bit says that it is no network card's address.
        node[0] |= 1;
        value(Builder::from_gregorian_timestamp(ticks, u16::from_be_bytes([high, low]), &node).into_uuid())
    }),
    ("public.uuid_generate_v3(uuid, text) uuid", |c| {
        value(Builder::from_md5_bytes(Md5::digest(full_name(c)?).into()).into_uuid())
    }),
    ("public.uuid_generate_v5(uuid, text) uuid", |c| {
        let hash = digest(&SHA1_FOR_LEGACY_USE_ONLY, &full_name(c)?);
        value(Builder::from_sha1_bytes(std::array::from_fn(|at| hash.as_ref()[at])).into_uuid())
    }),
    ("public.uuid_nil() uuid", |_| value(Uuid::nil())),
    ("public.uuid_ns_dns() uuid", |_| value(Uuid::NAMESPACE_DNS)),
    ("public.uuid_ns_oid() uuid", |_| value(Uuid::NAMESPACE_OID)),
    ("public.uuid_ns_url() uuid", |_| value(Uuid::NAMESPACE_URL)),
    ("public.uuid_ns_x500() uuid", |_| value(Uuid::NAMESPACE_X500)),
];

fn value(made: Uuid) -> Result<Value> {
    Ok(Value::Uuid(made.into_bytes()))
}

/// A namespace, and a name within it.
fn full_name(call: &Call) -> Result<Vec<u8>> {
    Ok([call.uuid(0)?, call.text(1)?.as_bytes()].concat())
}

fn random_bytes<const N: usize>() -> Result<[u8; N]> {
    let mut bytes = [0; N];
    SystemRandom::new().fill(&mut bytes).map_err(Error::internal).map(|()| bytes)
}

/// As in PostgreSQL, twelve bits hold the fraction of the millisecond, and each value from one node is above the last.
fn uuid_of_now() -> Result<Value> {
    static LAST: AtomicU64 = AtomicU64::new(0);
    let now = (UNIX_EPOCH.elapsed().map_err(Error::internal)?.as_nanos() * 4096 / 1_000_000) as u64;
    let next = |last: u64| now.max(last + 1);
    let (time, mut rest) = (next(LAST.update(Relaxed, Relaxed, next)), random_bytes()?);
    rest[..2].copy_from_slice(&(time as u16 & 0xfff).to_be_bytes());
    value(Builder::from_unix_timestamp_millis(time >> 12, &rest).into_uuid())
}
