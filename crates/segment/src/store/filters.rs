//! A store's test for an absent key, which reads one page of the file's filter, and neither its index nor a block.
//!
//! A damaged word would hide a row, and a file has only one checksum for its whole filter. So a store reads that once,
//! and keeps a checksum for each page, in a 300th of the memory.

use std::sync::Arc;

use lg_types::{Key, Result, Span};

use super::Store;
use crate::descriptor::Extent;
use crate::format::from_section;
use crate::protocol::Find;
use crate::{Filter, Found, Weighed};

const PAGE_BYTES: usize = 4096;
const WORD_BYTES: usize = size_of::<u64>();

#[derive(Clone)]
pub(super) struct FilterPages {
    /// A request that names another place is for a file that this one has overwritten.
    whole: Extent,
    words: usize,
    pages: Arc<[Extent]>,
}

impl Weighed for FilterPages {
    fn bytes(&self) -> usize {
        size_of_val(&*self.pages) + 96
    }
}

impl FilterPages {
    /// A filter's words are the end of its `section`.
    fn of(whole: Extent, section: &[u8]) -> Result<FilterPages> {
        let words = from_section::<Filter>(section)?.words();
        let header = section.len() - words * WORD_BYTES;
        let offsets = (whole.offset as usize + header..).step_by(PAGE_BYTES);
        let pages =
            offsets.zip(section[header..].chunks(PAGE_BYTES)).map(|(offset, page)| Extent::of(offset, page));
        Ok(FilterPages { whole, words, pages: pages.collect() })
    }

    fn may_contain<P: AsRef<[u8]>>(&self, key: &Key, read: impl FnOnce(Extent) -> Result<P>) -> Result<bool> {
        let (word, bits) = Filter::place(Filter::hash(key), self.words);
        let page = read(self.pages[word * WORD_BYTES / PAGE_BYTES])?;
        let word = page.as_ref().as_chunks().0[word % (PAGE_BYTES / WORD_BYTES)];
        Ok(u64::from_le_bytes(word) & bits == bits)
    }
}

impl Store {
    /// Blocks. Only a file where a lookup was in vain pays for reading its filter.
    pub(super) fn find(&self, Find { lookup, filter }: &Find) -> Result<Found> {
        let ([Span::Key(key)], None) = (&lookup.spans[..], self.cached_index(lookup)) else {
            return self.look_up(lookup);
        };
        let read = |extent| self.read_checked(lookup.shard, &[extent]);
        let known = self.filters.get(&lookup.shard).filter(|known| known.whole == *filter);
        if let Some(known) = &known
            && !known.may_contain(key, read)?
        {
            return Ok(Found::default());
        }
        let found = self.look_up(lookup)?;
        if known.is_none() && found.entries.is_empty() {
            self.filters.insert(lookup.shard, FilterPages::of(*filter, &read(*filter)?)?);
        }
        Ok(found)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::to_section;

    #[test]
    fn each_page_answers_as_the_whole_filter_does() {
        let key = |number: u32| Key::from(&number.to_be_bytes()[..]);
        for keys in [1, 100, 2730, 2731, 20_000] {
            let filter = Filter::new(&Vec::from_iter((0..keys).map(|n| Filter::hash(&key(2 * n)))));
            let file = [vec![0; 77], to_section(&filter)].concat();
            let pages = FilterPages::of(Extent::of(77, &file[77..]), &file[77..]).unwrap();
            let read = |page: Extent| {
                let bytes = &file[page.offset as usize..][..page.len as usize];
                assert!(bytes.len() <= PAGE_BYTES && Extent::verify(&[page], bytes));
                Ok(bytes)
            };
            for key in (0..2 * keys).map(key) {
                assert_eq!(pages.may_contain(&key, read), Ok(filter.may_contain(Filter::hash(&key))));
            }
        }
    }
}
