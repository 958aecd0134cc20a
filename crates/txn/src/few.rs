//! An ordered map that keeps a lone entry in itself.
//!
//! Most transactions have one table, one lease and one write, and a tree for each costs more than their work.

use std::collections::BTreeMap;
use std::ops::RangeBounds;

/// One of the two is always empty.
#[derive(Clone)]
pub(crate) struct FewMap<K, V> {
    one: Option<(K, V)>,
    many: BTreeMap<K, V>,
}

impl<K, V> Default for FewMap<K, V> {
    fn default() -> Self {
        FewMap { one: None, many: BTreeMap::new() }
    }
}

impl<K: Ord, V> FewMap<K, V> {
    pub fn len(&self) -> usize {
        usize::from(self.one.is_some()) + self.many.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        match &self.one {
            Some((own, value)) => (own == key).then_some(value),
            None => self.many.get(key),
        }
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        match &mut self.one {
            Some((own, value)) => (own == key).then_some(value),
            None => self.many.get_mut(key),
        }
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    /// Whether `key` would be the only one. If not, all entries are in the tree afterwards.
    fn has_room_for(&mut self, key: &K) -> bool {
        if let Some((other, value)) = self.one.take_if(|(own, _)| own != key) {
            self.many.insert(other, value);
        }
        self.many.is_empty()
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        match self.has_room_for(&key) {
            true => self.one.replace((key, value)).map(|(_, old)| old),
            false => self.many.insert(key, value),
        }
    }

    pub fn or_insert_with(&mut self, key: K, new: impl FnOnce() -> V) -> &mut V {
        match self.has_room_for(&key) {
            true => &mut self.one.get_or_insert_with(|| (key, new())).1,
            false => self.many.entry(key).or_insert_with(new),
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        match self.one.take_if(|(own, _)| own == key) {
            Some((_, value)) => Some(value),
            None => self.many.remove(key),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.one.iter().map(|(key, value)| (key, value)).chain(&self.many)
    }

    pub fn range<R: RangeBounds<K>>(
        &self,
        range: R,
    ) -> impl DoubleEndedIterator<Item = (&K, &V)> + use<'_, K, V, R> {
        let one = self.one.as_ref().filter(|(key, _)| range.contains(key)).map(|(key, value)| (key, value));
        one.into_iter().chain(self.many.range(range))
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.one.iter_mut().map(|(_, value)| value).chain(self.many.values_mut())
    }
}

impl<K: Ord, V> Extend<(K, V)> for FewMap<K, V> {
    fn extend<I: IntoIterator<Item = (K, V)>>(&mut self, entries: I) {
        entries.into_iter().for_each(|(key, value)| drop(self.insert(key, value)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_acts_as_a_tree_does_through_every_short_history() {
        const STEPS: u32 = 5;
        for history in 0..9_u32.pow(STEPS) {
            let (mut few, mut tree) = (FewMap::default(), BTreeMap::new());
            for step in 0..STEPS {
                let choice = history / 9_u32.pow(step) % 9;
                let key = choice % 3;
                match choice / 3 {
                    0 => assert_eq!(few.insert(key, step), tree.insert(key, step)),
                    1 => assert_eq!(few.or_insert_with(key, || step), tree.entry(key).or_insert(step)),
                    _ => assert_eq!(few.remove(&key), tree.remove(&key)),
                }
                assert_eq!((few.len(), few.get(&1)), (tree.len(), tree.get(&1)));
                assert!(few.iter().eq(&tree) && few.range(1..).rev().eq(tree.range(1..).rev()));
            }
        }
    }
}
