//! A map's own active version says which of its later fields follow, so that both releases of an upgrade read it.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{ClusterMap, Timeline};

#[derive(Serialize)]
struct Written<'a>(#[serde(with = "ClusterMap")] &'a ClusterMap);

#[derive(Deserialize)]
struct Read(#[serde(with = "ClusterMap")] ClusterMap);

impl Serialize for ClusterMap {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let has_timeline = self.active >= Timeline::SINCE;
        let has_ceiling = self.active >= ClusterMap::SCAN_CEILING_SINCE;
        let may_hold_back = self.active >= ClusterMap::HELD_BACK_SINCE;
        let later = [has_timeline, has_ceiling, may_hold_back].into_iter().filter(|&has| has).count();
        let mut parts = serializer.serialize_tuple(1 + later)?;
        parts.serialize_element(&Written(self))?;
        if has_timeline {
            parts.serialize_element(&self.timeline)?;
        }
        if has_ceiling {
            parts.serialize_element(&self.scan_ceiling)?;
        }
        if may_hold_back {
            parts.serialize_element(&self.held_back)?;
        }
        parts.end()
    }
}

impl<'de> Deserialize<'de> for ClusterMap {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<ClusterMap, D::Error> {
        deserializer.deserialize_tuple(4, Parts)
    }
}

struct Parts;

impl<'de> Visitor<'de> for Parts {
    type Value = ClusterMap;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a cluster's map")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<ClusterMap, A::Error> {
        let Read(mut map) = parts.next_element()?.ok_or_else(|| Error::invalid_length(0, &self))?;
        if map.active >= Timeline::SINCE {
            map.timeline = parts.next_element()?.ok_or_else(|| Error::invalid_length(1, &self))?;
        }
        if map.active >= ClusterMap::SCAN_CEILING_SINCE {
            map.scan_ceiling = parts.next_element()?.ok_or_else(|| Error::invalid_length(2, &self))?;
        }
        if map.active >= ClusterMap::HELD_BACK_SINCE {
            map.held_back = parts.next_element()?.ok_or_else(|| Error::invalid_length(3, &self))?;
        }
        Ok(map)
    }
}
