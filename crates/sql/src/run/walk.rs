//! One lookup of a shortcut, made for many rows at once.

use std::sync::atomic::Ordering::Relaxed;

use futures::future::join3;
use lg_catalog::Table;
use lg_query::plan::BoundIndex;
use lg_query::shortcut::{Enough, Step, Walk};
use lg_txn::{Isolation, Reading};
use lg_types::{HashMap, HashSet, Key, Result, Span, shrunk};
use lg_value::{Row, Unread, Value, key};

use super::foresight::Foresight;
use super::lookup::find;
use super::shortcut::Tagged;
use super::trial::{Stop, Trial, Tried};
use super::{Values, hints, index};

/// The most rows of a table that is read whole.
const TINY_TABLE: usize = 256;
/// A row counts once more for each of these.
const ROW_BYTES: usize = 1024;
/// A request costs as much as this many rows.
const REQUEST: usize = 2;
/// A walk that skips reads this many rows before each leap, and each value that it finds costs as many again.
const LEAP: usize = 32;
const FEW_COLUMNS: usize = 4;
const PAGE_GROWTH: usize = 4;
/// A parent that has more children has them read again in their turn.
const FEW_CHILDREN: usize = 128;

pub(super) type Page = Vec<(Key, Row)>;

/// All that a table or an index has in some spans, in key order.
pub(super) struct ReadAhead(lg_txn::Table, Vec<Span>, Unread, Page);

/// A scan on behalf of one row, which may stop early.
struct Search {
    /// The place of that row.
    of: usize,
    wanted: usize,
    found: Vec<Values>,
}

impl Trial<'_> {
    /// As [`Trial::walk`]. If the step after it needs only the key of its one row, their reads share a round.
    pub async fn walk_before(
        &mut self,
        walk: &Walk,
        next: Option<&Step>,
        rows: Vec<Tagged>,
    ) -> Tried<Vec<Tagged>> {
        let Some((child, spans)) = self.children_of(walk, next, &rows) else {
            return self.walk(walk, rows).await;
        };
        let (storage, reading) = (storage(child), self.reading(child, storage(child)));
        let mut scan = self.session.txn.scans(storage, vec![spans.clone()], reading).await?.remove(0);
        let mut foresight = self.foresee(child, std::slice::from_ref(&spans));
        let foreseen = self.read_foreseen(&mut foresight);
        let (found, children, ()) =
            Box::pin(join3(self.walk(walk, rows), scan.next(FEW_CHILDREN), foreseen)).await;
        self.foresight = foresight;
        let children = children.ok().filter(|_| scan.is_finished());
        self.read_ahead =
            children.map(|page| ReadAhead(storage, spans, unread(child, storage), page.unwrap_or_default()));
        found
    }

    /// A guess at what `next` will read whole.
    fn children_of<'a>(
        &self,
        parent: &Walk,
        next: Option<&'a Step>,
        rows: &[Tagged],
    ) -> Option<(&'a Walk, Vec<Span>)> {
        let next = if let Step::Join { steps, .. } = next? { steps.first()? } else { next? };
        let (Step::Walk(child), [(_, row)]) = (next, rows) else { return None };
        let is_whole = child.enough.is_none() && child.distinct.is_none() && child.too_large.is_none();
        (is_whole && parent.access.is_one_row() && self.session.txn.is_ordinary()).then_some(())?;
        let mut row = row.clone();
        for (part, value) in parent.layout.key.iter().zip(parent.access.exprs()) {
            if let Some((column, _)) = parent.columns.iter().find(|(_, position)| position == part) {
                row[column.id] = self.value(value, &row).ok()?;
            }
        }
        // Its other columns are still NULL, which gives no span.
        let spans = child.access.spans_up_to(1, &self.env(&row)).ok()??;
        (!spans.is_empty()).then_some((child, spans))
    }

    async fn walk(&mut self, walk: &Walk, rows: Vec<Tagged>) -> Tried<Vec<Tagged>> {
        if walk.access.index.is_some() {
            self.session.txn.check_before_index(rows_of(&walk.table)).await?;
        }
        let (mut each, mut count) = (Vec::with_capacity(rows.len()), 0);
        for (_, row) in &rows {
            walk.access.applies(&self.env(row))?.then_some(()).ok_or(Stop::Hopeless)?;
            let spans =
                walk.access.spans_up_to(self.too_many() - 1 - count, &self.env(row))?.ok_or(Stop::Spent)?;
            count += spans.len();
            each.push(spans);
        }
        if let (Some(index), None, [spans], [(tag, row)]) =
            (&walk.access.index, &walk.enough, &each[..], &rows[..])
            && let [Span::Key(entry)] = &spans[..]
            && self.reads_twice(walk)
        {
            let (page, mut joined) = (self.by_unique(walk, index, entry).await?, Vec::new());
            self.join_page(walk, &page, (*tag, row), &mut joined)?;
            return self.after(walk, joined).await;
        }
        let foresight = &mut self.foresee(walk, &each);
        if let Some(enough) = &walk.enough {
            return self.search(walk, enough, each, rows, foresight).await;
        }
        let (pages, places) = match &walk.too_large {
            None if walk.distinct.is_some() => self.read_distinct(walk, each).await?,
            None => self.read_whole(walk, each, foresight).await?,
            Some(too_large) if too_large.load(Relaxed) => return Err(Stop::Hopeless),
            Some(too_large) => {
                let (allowed, tiny) = (self.allowed, self.spent + shrunk(TINY_TABLE, 8));
                self.allowed = allowed.min(tiny);
                let read = self.read_whole(walk, each, foresight).await;
                self.allowed = allowed;
                if matches!(read, Err(Stop::Spent)) && tiny <= allowed {
                    too_large.store(true, Relaxed);
                    return Err(Stop::Hopeless);
                }
                read?
            }
        };
        // Rows that share a page multiply it.
        let made: usize = places.iter().map(|&place| pages[place].len()).sum();
        self.spend(made.saturating_sub(pages.iter().map(Vec::len).sum())).await?;
        let (pages, mut joined) =
            (self.stored_rows(walk, pages, foresight.take()).await?, Vec::with_capacity(made));
        for ((tag, row), place) in rows.iter().zip(places) {
            self.join_page(walk, &pages[place], (*tag, row), &mut joined)?;
        }
        self.after(walk, joined).await
    }

    /// Most walks do nothing more with their rows, and then need no room for the state of further steps.
    async fn after(&mut self, walk: &Walk, rows: Vec<Tagged>) -> Tried<Vec<Tagged>> {
        if walk.then.is_empty() { Ok(rows) } else { self.run(&walk.then, rows).await }
    }

    /// Whether it needs the row of each entry. Leases are on rows, so where they count an entry cannot stand in.
    pub fn reads_twice(&self, Walk { access, table, .. }: &Walk) -> bool {
        let leases = &self.session.txn.leases;
        let minds_leases = || {
            self.session.transaction.isolation() == Isolation::Serializable
                || !leases.are_plain()
                || leases.has_any_in(table.id)
        };
        access.index.is_some()
            && (!access.covers || minds_leases() || self.session.txn.has_loaded_new_keys(table.id))
    }

    /// The row of one entry of a unique index.
    async fn by_unique(&mut self, walk: &Walk, index: &BoundIndex, entry: &Key) -> Tried<Page> {
        // Reading the wrong row would lease it.
        let may_guess = self.session.transaction.isolation() != Isolation::Serializable;
        let hint = self.session.node.hints.get(index, entry).filter(|_| may_guess);
        let likely = match &hint {
            None if self.snapshot.is_some() => {
                let peeked = self.session.txn.peek(storage(walk), entry, self.snapshot.as_ref()).await?;
                *self.rows_read += peeked.iter().flatten().count();
                self.spend(peeked.iter().count()).await?;
                match peeked {
                    Some(None) => return Ok(Page::new()),
                    peeked => peeked.flatten().map(|found| index.row_key(&found)).transpose()?,
                }
            }
            hint => hint.clone(),
        };
        if let Some(key) = likely {
            let page = self.get(walk, rows_of(&walk.table), vec![key]).await?;
            if let [(key, row)] = &page[..]
                && unique_key(walk, index, row)?.as_ref() == Some(entry)
            {
                if hint.is_none() {
                    self.session.node.hints.set(index, entry, Some(key));
                }
                return Ok(page);
            }
        }
        let (entries, _) = self.read_whole(walk, vec![vec![Span::Key(entry.clone())]], &mut None).await?;
        let page = self.stored_rows(walk, entries, None).await?.pop().unwrap_or_default();
        self.session.node.hints.set(index, entry, page.first().map(|(key, _)| key));
        Ok(page)
    }

    async fn read_distinct(&mut self, walk: &Walk, each: Vec<Vec<Span>>) -> Tried<(Vec<Page>, Vec<usize>)> {
        let (name, allowance) = (hints::hash((storage(walk).id, walk.distinct, &each)), self.too_many());
        (!self.session.node.hints.has_outrun(name, allowance)).then_some(()).ok_or(Stop::Spent)?;
        let read = self.read_whole(walk, each, &mut None).await;
        if matches!(read, Err(Stop::Spent)) {
            self.session.node.hints.note_outrun(name, allowance);
        }
        read
    }

    /// Every row or entry in each list of spans. Equal lists share a page, so it also says which page each has.
    async fn read_whole(
        &mut self,
        walk: &Walk,
        each: Vec<Vec<Span>>,
        foresight: &mut Option<Foresight>,
    ) -> Tried<(Vec<Page>, Vec<usize>)> {
        let storage = storage(walk);
        let fits = |own: &mut ReadAhead| {
            walk.distinct.is_none()
                && (own.0, own.2) == (storage, unread(walk, storage))
                && std::slice::from_ref(&own.1) == each
        };
        if let Some(ReadAhead(.., mut page)) = self.read_ahead.take_if(fits) {
            *self.rows_read += page.len();
            self.spend(REQUEST + page.len() + bulk(page.iter())).await?;
            if walk.access.reverse {
                page.reverse();
            }
            return Ok((vec![page], vec![0]));
        }
        if walk.distinct.is_none() && each.iter().flatten().all(|span| matches!(span, Span::Key(_))) {
            let keys: Vec<_> = each.iter().flatten().map(|span| span.start().clone()).collect();
            self.spend(keys.len()).await?;
            let rows = self.get(walk, storage, keys).await?;
            let with_row = |span: &Span| Some((span.start().clone(), find(&rows, span.start())?.clone()));
            let pages = each.iter().map(|spans| spans.iter().filter_map(with_row).collect()).collect();
            return Ok((pages, (0..each.len()).collect()));
        }
        let (mut known, mut distinct) = (HashMap::default(), Vec::new());
        let place = |spans: Vec<Span>| {
            *known.entry(spans).or_insert_with_key(|spans| {
                distinct.push(spans.clone());
                distinct.len() - 1
            })
        };
        let places = each.into_iter().map(place).collect();
        let mut pages = vec![Page::new(); distinct.len()];
        let mut scans = self.open(walk, distinct).await?;
        while let open @ 1.. = scans.iter().filter(|scan| !scan.is_finished()).count() {
            for (page, more) in
                pages.iter_mut().zip(self.next_pages(walk, &mut scans, usize::MAX, open, foresight).await?)
            {
                page.extend(more);
            }
        }
        Ok((pages, places))
    }

    /// Reads ever longer pages for each row, until enough has come of them.
    async fn search(
        &mut self,
        walk: &Walk,
        enough: &Enough,
        each: Vec<Vec<Span>>,
        rows: Vec<Tagged>,
        foresight: &mut Option<Foresight>,
    ) -> Tried<Vec<Tagged>> {
        let (mut open, mut lists, mut done) = (Vec::new(), Vec::new(), Vec::new());
        for (of, spans) in each.into_iter().enumerate() {
            let [skip, take] = self.window(&enough.offset, &enough.count, &rows[of].1)?;
            for own in spans.chunks(if enough.apart { 1 } else { usize::MAX }).filter(|_| take > 0) {
                open.push(Search { of, wanted: skip.saturating_add(take), found: Vec::new() });
                lists.push(own.to_vec());
            }
        }
        let mut scans = self.open(walk, lists).await?;
        // One more shows that nothing ties with the last.
        let most_wanted = open.iter().map(|search| search.wanted).max().unwrap_or_default();
        let mut length = most_wanted.saturating_add(usize::from(!enough.ties.is_empty()));
        while !open.is_empty() {
            let pages = self.next_pages(walk, &mut scans, length, open.len(), foresight).await?;
            let mut joined = Vec::new();
            for (place, page) in self.stored_rows(walk, pages, foresight.take()).await?.iter().enumerate() {
                self.join_page(walk, page, (place, &rows[open[place].of].1), &mut joined)?;
            }
            self.after(walk, joined).await?.into_iter().for_each(|(place, row)| open[place].found.push(row));
            for (search, scan) in std::mem::take(&mut open).into_iter().zip(std::mem::take(&mut scans)) {
                if scan.is_finished() || self.has_enough(enough, &search)? {
                    done.push(search);
                } else {
                    open.push(search);
                    scans.push(scan);
                }
            }
            length = length.max(4).saturating_mul(PAGE_GROWTH);
        }
        done.sort_by_key(|search| search.of);
        let tagged = |Search { of, found, .. }| std::iter::repeat(rows[of].0).zip(found);
        Ok(done.into_iter().flat_map(tagged).collect())
    }

    fn has_enough(
        &self,
        Enough { ties, grouped, .. }: &Enough,
        Search { wanted, found, .. }: &Search,
    ) -> Result<bool> {
        if *grouped {
            let values = found.iter().map(|row| Ok(key::encode(&self.values(ties, row)?)));
            return Ok(values.collect::<Result<HashSet<_>>>()?.len() > *wanted);
        }
        let (Some(needed), Some(last)) = (found.get(wanted - 1), found.last()) else { return Ok(false) };
        let (needed, last) = (self.values(ties, needed)?, self.values(ties, last)?);
        Ok(ties.is_empty() || needed.iter().zip(&last).any(|(a, b)| a.compare(b).is_ne()))
    }

    fn reading(&self, walk: &Walk, storage: lg_txn::Table) -> Reading {
        Reading { snapshot: self.snapshot.clone(), unread: unread(walk, storage), ..Reading::default() }
    }

    async fn get(&mut self, walk: &Walk, table: lg_txn::Table, keys: Vec<Key>) -> Tried<Page> {
        let bytes = (keys.len() + self.too_many()) * ROW_BYTES;
        let reading = self.reading(walk, table);
        let rows = self.session.txn.get_within(table, keys, reading, bytes).await?.ok_or(Stop::Spent)?;
        *self.rows_read += rows.len();
        self.spend(bulk(rows.iter())).await.map(|()| rows)
    }

    async fn open(&mut self, walk: &Walk, each: Vec<Vec<Span>>) -> Tried<Vec<lg_txn::Scan>> {
        self.spend(REQUEST * each.len()).await?;
        let reading = Reading { reverse: walk.access.reverse, ..self.reading(walk, storage(walk)) };
        Ok(self.session.txn.scans(storage(walk), each, reading).await?)
    }

    /// The `open` scans share what is left of the allowance.
    async fn next_pages(
        &mut self,
        walk: &Walk,
        scans: &mut [lg_txn::Scan],
        length: usize,
        open: usize,
        foresight: &mut Option<Foresight>,
    ) -> Tried<Vec<Page>> {
        // An entry may cost its row as well.
        let cost = 1 + usize::from(self.reads_twice(walk));
        let share = self.too_many().div_ceil(open * cost);
        let leap = shrunk(LEAP, 2);
        let length = walk.distinct.map_or(length, |_| leap).min(share);
        let foreseen = self.read_foreseen(foresight);
        let mut pages = self.session.txn.next_pages_beside(storage(walk), scans, length, foreseen).await?;
        let read: usize = pages.iter().map(Vec::len).sum();
        *self.rows_read += read;
        self.spend(read * cost + bulk(pages.iter().flatten())).await?;
        if let Some(parts) = walk.distinct {
            for (page, scan) in pages.iter_mut().zip(scans) {
                page.dedup_by(|(next, _), (kept, _)| next.starts_with(key::prefix(kept, parts)));
                page.last()
                    .into_iter()
                    .for_each(|(last, _)| scan.pass_prefix(key::prefix(last, parts).into()));
            }
            self.spend(leap * pages.iter().map(Vec::len).sum::<usize>()).await?;
        }
        Ok(pages)
    }

    /// Puts each row in the place of its index entry.
    async fn stored_rows(
        &mut self,
        walk: &Walk,
        mut pages: Vec<Page>,
        foresight: Option<Foresight>,
    ) -> Tried<Vec<Page>> {
        if let Some(index) = &walk.access.index {
            if !self.reads_twice(walk) {
                for entry in pages.iter_mut().flatten() {
                    *entry = index.sketch(&entry.1)?;
                }
                return Ok(pages);
            }
            for (key, entry) in pages.iter_mut().flatten() {
                *key = index.row_key(entry)?;
            }
            let keys = pages.iter().flatten().map(|(key, _)| key.clone()).collect();
            let rows = self.listed_rows(walk, keys, foresight).await?;
            if self.session.txn.has_loaded_new_keys(walk.table.id) {
                for (key, entry) in pages.iter().flatten() {
                    if let Some(row) = find(&rows, key)
                        && index.entry(&walk.layout.decode(row)?, key)?.is_none_or(|(_, own)| own != *entry)
                    {
                        return Err(Stop::Hopeless);
                    }
                }
            }
            for page in &mut pages {
                page.retain_mut(|(key, entry)| find(&rows, key).map(|row| entry.clone_from(row)).is_some());
            }
        }
        Ok(pages)
    }

    /// The rows that its entries list, in key order. Only those that were not foreseen take another round.
    async fn listed_rows(
        &mut self,
        walk: &Walk,
        mut keys: Vec<Key>,
        mut foresight: Option<Foresight>,
    ) -> Tried<Page> {
        keys.sort_unstable();
        let mut rows = foresight.as_mut().map_or(Ok(Page::new()), |own| own.take_rows(&keys))?;
        keys.retain(|key| find(&rows, key).is_none());
        *self.rows_read += rows.len();
        self.spend(bulk(rows.iter())).await?;
        if rows.is_empty() {
            rows = self.get(walk, rows_of(&walk.table), keys).await?;
        } else if !keys.is_empty() {
            rows.extend(self.get(walk, rows_of(&walk.table), keys).await?);
            rows.sort_by(|a, b| a.0.cmp(&b.0));
        }
        foresight.into_iter().for_each(|foresight| self.learn(foresight, &rows));
        Ok(rows)
    }

    fn join_page(
        &self,
        walk: &Walk,
        page: &Page,
        (tag, given): (usize, &Values),
        joined: &mut Vec<Tagged>,
    ) -> Result<()> {
        for (_, stored) in page {
            lg_memory::check()?;
            let mut row = given.clone();
            // Finding one column means passing all before it.
            let mut whole =
                (walk.columns.len() > FEW_COLUMNS).then(|| walk.layout.decode(stored)).transpose()?;
            for (column, position) in &walk.columns {
                row[column.id] = match &mut whole {
                    Some(values) => std::mem::take(&mut values[*position]),
                    None => walk.layout.get(stored, *position)?,
                };
            }
            joined.push((tag, row));
        }
        Ok(())
    }
}

/// Decodes only the columns that `index` reads.
fn unique_key(Walk { layout, .. }: &Walk, index: &BoundIndex, row: &Row) -> Result<Option<Key>> {
    let mut values = vec![Value::Null; layout.columns.len()];
    for &column in &index.columns_read {
        values[column] = layout.get(row, column)?;
    }
    index.unique_key(&values)
}

/// What `walk` can do without in its table's rows. An entry is read whole.
pub(super) fn unread(Walk { table, columns, access, .. }: &Walk, storage: lg_txn::Table) -> Unread {
    let indexed = access.index.iter().flat_map(|index| &index.columns_read);
    let read = columns.iter().map(|(_, position)| position).chain(indexed).chain(&table.key);
    if storage.id == table.id { Unread::all_but(read.copied(), table.columns.len()) } else { Unread::NONE }
}

/// What large rows cost beyond their number.
fn bulk<'a>(rows: impl Iterator<Item = &'a (Key, Row)>) -> usize {
    rows.map(|(_, row)| row.0.len() / ROW_BYTES).sum()
}

pub(super) fn rows_of(table: &Table) -> lg_txn::Table {
    lg_txn::Table::new(table.id, table.version)
}

/// What its spans lie in.
fn storage(Walk { table, access, .. }: &Walk) -> lg_txn::Table {
    access.index.as_ref().map_or(rows_of(table), |own| index::storage(own.id))
}
