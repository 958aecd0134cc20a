//! Claims whose spans may overlap, each stored once.
//!
//! A treap by first key. Each node knows the furthest end and the range of places below it, so a search passes
//! over the subtrees that lie beside its span, or behind its place in line.

use std::cmp::Ordering;

use lg_types::{Key, KeyRange, Span};
use smallvec::SmallVec;

/// Once [`Tree::latest`] has an answer, it looks at no more nodes than this for a better one.
const EFFORT: usize = 64;

/// Orders a line: the lowest is served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place(pub i128);

impl Place {
    pub const FRONT: Place = Place(i128::MIN);
    pub const BACK: Place = Place(i128::MAX);
}

/// A claim's place, and its number in the table.
pub type Slot = (Place, usize);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum End {
    Before(Key),
    Open,
}

impl End {
    fn of(range: KeyRange) -> End {
        range.end.map_or(End::Open, End::Before)
    }

    fn is_after(&self, key: &Key) -> bool {
        !matches!(self, End::Before(end) if end <= key)
    }
}

#[derive(Default)]
pub struct Tree(Option<Box<Node>>);

struct Node {
    start: Key,
    end: End,
    slot: Slot,
    left: Tree,
    right: Tree,
    /// These three cover its subtree.
    furthest: End,
    earliest: Place,
    latest: Place,
}

fn reaches(span: &Span, key: &Key) -> bool {
    match span {
        Span::Key(own) => key <= own,
        Span::Range(range) => range.ends_after(key),
    }
}

fn is_empty(span: &Span) -> bool {
    matches!(span, Span::Range(range) if range.is_empty())
}

impl Node {
    /// Scattered by SplitMix64's last steps, and the same in every run.
    fn priority(&self) -> u64 {
        let mix = |bits: u64, factor| (bits ^ bits >> 30).wrapping_mul(factor);
        mix(mix(self.slot.1 as u64, 0xbf58_476d_1ce4_e5b9), 0x94d0_49bb_1331_11eb)
    }

    fn order(&self, start: &Key, slot: Slot) -> Ordering {
        (start, slot).cmp(&(&self.start, self.slot))
    }

    fn matches(&self, span: &Span, before: Place) -> bool {
        self.slot.0 < before && self.end.is_after(span.start()) && reaches(span, &self.start)
    }

    fn summed(mut self: Box<Node>) -> Tree {
        let (mut furthest, mut earliest, mut latest) = (&self.end, self.slot.0, self.slot.0);
        for child in self.left.0.iter().chain(&self.right.0) {
            furthest = furthest.max(&child.furthest);
            (earliest, latest) = (earliest.min(child.earliest), latest.max(child.latest));
        }
        (self.furthest, self.earliest, self.latest) = (furthest.clone(), earliest, latest);
        Tree(Some(self))
    }
}

impl Tree {
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub fn insert(&mut self, span: &Span, slot: Slot) {
        if !is_empty(span) {
            let (start, end) = (span.start().clone(), End::of(span.to_range()));
            let (left, right, furthest) = (Tree(None), Tree(None), end.clone());
            let node = Node { start, end, slot, left, right, furthest, earliest: slot.0, latest: slot.0 };
            *self = Tree(self.0.take()).with(Box::new(node));
        }
    }

    pub fn remove(&mut self, span: &Span, slot: Slot) {
        if !is_empty(span) {
            *self = Tree(self.0.take()).without(span.start(), slot);
        }
    }

    /// The claims on any key of `span` that are ahead of `before`, by their first keys.
    pub fn overlapping<'a>(&'a self, span: &'a Span, before: Place) -> impl Iterator<Item = Slot> {
        let (mut path, mut next) = (SmallVec::<[&Node; 4]>::new(), self.promising(span, before));
        std::iter::from_fn(move || {
            loop {
                while let Some(node) = next {
                    path.push(node);
                    next = node.left.promising(span, before);
                }
                let node = path.pop().filter(|node| reaches(span, &node.start))?;
                next = node.right.promising(span, before);
                if node.matches(span, before) {
                    return Some(node.slot);
                }
            }
        })
    }

    /// The last in line of [`Tree::overlapping`] that `counts`, or else a late one.
    pub fn latest(&self, span: &Span, before: Place, counts: impl Fn(usize) -> bool) -> Option<Slot> {
        let mut open = SmallVec::<[&Node; 32]>::new();
        open.push(self.promising(span, before)?);
        let (mut best, mut effort) = (None::<Slot>, EFFORT);
        while let Some(node) = open.pop().filter(|_| effort > 0) {
            if best.is_some_and(|(place, _)| node.latest <= place) {
                continue;
            }
            effort -= usize::from(best.is_some());
            if node.matches(span, before) && counts(node.slot.1) {
                best = best.max(Some(node.slot));
            }
            let right = node.right.promising(span, before).filter(|_| reaches(span, &node.start));
            let mut children = [node.left.promising(span, before), right];
            children.sort_by_key(|child| child.map(|child| child.latest));
            open.extend(children.into_iter().flatten());
        }
        best
    }

    /// The highest end among [`Tree::overlapping`], if that is past the end of `range`.
    pub fn beyond(&self, range: &KeyRange, before: Place) -> Option<Option<Key>> {
        let (span, own) = (Span::Range(range.clone()), End::of(range.clone()));
        let (mut best, mut open) = (&own, Vec::from_iter(self.promising(&span, before)));
        while let Some(node) = open.pop() {
            if node.furthest > *best {
                best = if node.matches(&span, before) { best.max(&node.end) } else { best };
                open.extend(node.left.promising(&span, before));
                open.extend(node.right.promising(&span, before).filter(|_| reaches(&span, &node.start)));
            }
        }
        (*best > own).then(|| if let End::Before(end) = best { Some(end.clone()) } else { None })
    }

    /// Its root, unless none of its claims can overlap `span` ahead of `before`.
    fn promising(&self, span: &Span, before: Place) -> Option<&Node> {
        let root = self.0.as_deref()?;
        (root.earliest < before && root.furthest.is_after(span.start()) && !is_empty(span)).then_some(root)
    }

    fn with(self, mut new: Box<Node>) -> Tree {
        match self.0 {
            Some(mut root) if root.priority() >= new.priority() => {
                match root.order(&new.start, new.slot) {
                    Ordering::Less => root.left = root.left.with(new),
                    _ => root.right = root.right.with(new),
                }
                root.summed()
            }
            root => {
                (new.left, new.right) = Tree(root).split(&new.start, new.slot);
                new.summed()
            }
        }
    }

    fn without(self, start: &Key, slot: Slot) -> Tree {
        let mut root = self.0.expect("a claim is in its tree");
        match root.order(start, slot) {
            Ordering::Less => root.left = root.left.without(start, slot),
            Ordering::Greater => root.right = root.right.without(start, slot),
            Ordering::Equal => return root.left.join(root.right),
        }
        root.summed()
    }

    fn split(self, start: &Key, slot: Slot) -> (Tree, Tree) {
        let Some(mut root) = self.0 else { return Default::default() };
        let other;
        if root.order(start, slot).is_lt() {
            (other, root.left) = root.left.split(start, slot);
            (other, root.summed())
        } else {
            (root.right, other) = root.right.split(start, slot);
            (root.summed(), other)
        }
    }

    fn join(self, higher: Tree) -> Tree {
        match (self.0, higher.0) {
            (Some(mut low), Some(high)) if low.priority() >= high.priority() => {
                low.right = low.right.join(Tree(Some(high)));
                low.summed()
            }
            (low @ Some(_), Some(mut high)) => {
                high.left = Tree(low).join(high.left);
                high.summed()
            }
            (low, high) => Tree(low.or(high)),
        }
    }
}
