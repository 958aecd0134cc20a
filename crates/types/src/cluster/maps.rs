//! Reads an [`OrdMap`] entry by entry. Its own reader first reserves room for as many as the bytes claim.

use std::collections::BTreeMap;

use imbl::OrdMap;
use serde::{Deserialize, Deserializer};

pub fn flat<'de, D: Deserializer<'de>, K, V>(input: D) -> Result<OrdMap<K, V>, D::Error>
where
    K: Deserialize<'de> + Clone + Ord,
    V: Deserialize<'de> + Clone,
{
    BTreeMap::<K, V>::deserialize(input).map(OrdMap::from_iter)
}

pub fn nested<'de, D: Deserializer<'de>, J, K, V>(input: D) -> Result<OrdMap<J, OrdMap<K, V>>, D::Error>
where
    J: Deserialize<'de> + Clone + Ord,
    K: Deserialize<'de> + Clone + Ord,
    V: Deserialize<'de> + Clone,
{
    let outer = BTreeMap::<J, BTreeMap<K, V>>::deserialize(input)?;
    Ok(outer.into_iter().map(|(key, inner)| (key, OrdMap::<K, V>::from_iter(inner))).collect())
}
