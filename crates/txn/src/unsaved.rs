//! A transaction's writes and deletes in one table.

use imbl::OrdMap;
use lg_types::{Key, KeyRange};
use lg_value::Row;

/// `None` deletes. A clone shares them, whatever their number, and does not show later ones.
#[derive(Clone, Default)]
pub struct Unsaved {
    /// Most transactions have no other, and so need no tree. One of the two is always empty.
    lone: Option<(Key, Option<Row>)>,
    tree: OrdMap<Key, Option<Row>>,
}

/// A lone write stays in the tree once a second has been undone.
impl PartialEq for Unsaved {
    fn eq(&self, other: &Unsaved) -> bool {
        self.len() == other.len() && self.iter().eq(other.iter())
    }
}

impl Unsaved {
    pub fn len(&self) -> usize {
        usize::from(self.lone.is_some()) + self.tree.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn get(&self, key: &Key) -> Option<&Option<Row>> {
        self.lone().find(|(own, _)| *own == key).map(|(_, row)| row).or_else(|| self.tree.get(key))
    }

    pub fn range<'a>(
        &'a self,
        keys: &KeyRange,
    ) -> impl DoubleEndedIterator<Item = (&'a Key, &'a Option<Row>)> + use<'a> {
        let in_tree = (!self.tree.is_empty() && !keys.is_empty()).then(|| self.tree.range(keys));
        self.lone().find(|(key, _)| keys.contains(key)).into_iter().chain(in_tree.into_iter().flatten())
    }

    pub(crate) fn contains_key(&self, key: &Key) -> bool {
        self.get(key).is_some()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (&Key, &Option<Row>)> {
        self.range(&KeyRange::default())
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = &Key> {
        self.iter().map(|(key, _)| key)
    }

    /// Returns the write that it replaces.
    pub(crate) fn insert(&mut self, key: Key, row: Option<Row>) -> Option<Option<Row>> {
        self.tree.extend(self.lone.take_if(|(own, _)| *own != key));
        match self.tree.is_empty() {
            true => self.lone.replace((key, row)).map(|(_, old)| old),
            false => self.tree.insert(key, row),
        }
    }

    pub(crate) fn remove(&mut self, key: &Key) {
        self.lone.take_if(|(own, _)| own == key);
        self.tree.remove(key);
    }

    fn lone(&self) -> impl Iterator<Item = (&Key, &Option<Row>)> {
        self.lone.iter().map(|(key, row)| (key, row))
    }
}
