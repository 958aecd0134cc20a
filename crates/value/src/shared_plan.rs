//! A [`ChangePlan`] that is encoded once by its sender, and decoded once by each receiver.
//!
//! Every one-row statement carries its plan to the owner, and decoding one takes dozens of allocations.

use std::cell::RefCell;
use std::hash::BuildHasher;
use std::ops::Deref;
use std::sync::Arc;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ChangePlan;

/// An application has a few statements that matter. Each has one place, which the latest comer takes.
const PLACES: usize = 256;

/// A longer plan holds literals, and is seldom seen again.
const MAX_KEPT_BYTES: usize = 2 << 10;

thread_local!(static DECODED: RefCell<[Option<SharedPlan>; PLACES]> = const { RefCell::new([const { None }; PLACES]) });

#[derive(Clone, Debug)]
pub struct SharedPlan(Arc<(ChangePlan, Vec<u8>)>);

impl From<ChangePlan> for SharedPlan {
    fn from(plan: ChangePlan) -> SharedPlan {
        let bytes = postcard::to_stdvec(&plan).expect("a plan can be encoded");
        SharedPlan(Arc::new((plan, bytes)))
    }
}

impl Deref for SharedPlan {
    type Target = ChangePlan;

    fn deref(&self) -> &ChangePlan {
        &self.0.0
    }
}

impl Serialize for SharedPlan {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0.1)
    }
}

impl<'de> Deserialize<'de> for SharedPlan {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<SharedPlan, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        let place = foldhash::fast::FixedState::default().hash_one(bytes) as usize % PLACES;
        DECODED.with_borrow_mut(|decoded| {
            if let Some(known) = decoded[place].as_ref().filter(|known| known.0.1 == bytes) {
                return Ok(known.clone());
            }
            let plan =
                SharedPlan(Arc::new((postcard::from_bytes(bytes).map_err(D::Error::custom)?, bytes.into())));
            if bytes.len() <= MAX_KEPT_BYTES {
                decoded[place] = Some(plan.clone());
            }
            Ok(plan)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Change;

    #[test]
    fn plans_that_share_a_place_are_never_confused() {
        let sent = |amount| postcard::to_stdvec(&Change::add(1, amount).plan).unwrap();
        let receive = |bytes: &[u8]| postcard::from_bytes::<SharedPlan>(bytes).unwrap();
        for amount in (0..4 * PLACES as i64).chain(0..10) {
            let (first, again) = (receive(&sent(amount)), receive(&sent(amount)));
            assert_eq!(format!("{:?}", *first), format!("{:?}", *Change::add(1, amount).plan));
            assert!(Arc::ptr_eq(&first.0, &again.0));
        }
    }
}
