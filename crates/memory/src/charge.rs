//! For memory that another thread allocated, as the transport does a message's.

use std::sync::Arc;

use crate::account::Account;
use crate::work::with_current;

/// Counts against the work that made it, until it is dropped.
pub struct Charge(Option<Arc<Account>>, isize);

impl Charge {
    pub fn new(bytes: usize) -> Charge {
        let account = with_current(|work| work.account().clone());
        account.iter().for_each(|account| account.add(bytes as isize));
        Charge(account, bytes as isize)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.iter().for_each(|account| account.add(-self.1));
    }
}

/// Bytes with their charge.
pub struct Charged<T> {
    bytes: T,
    _charge: Charge,
}

impl<T: AsRef<[u8]>> Charged<T> {
    pub fn new(bytes: T) -> Charged<T> {
        Charged { _charge: Charge::new(bytes.as_ref().len()), bytes }
    }
}

impl<T: AsRef<[u8]>> AsRef<[u8]> for Charged<T> {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}
