//! PostgreSQL's regular expressions, without back-references or look-around.
//!
//! A library finds where a match starts. Its length and its groups follow PostgreSQL's rules, which [`tree`] has.

mod alphabet;
mod automaton;
mod bracket;
mod parse;
mod tree;

use std::borrow::Cow;
use std::cell::{Cell, RefCell};
use std::ops::{ControlFlow, Range};
use std::rc::Rc;

use lg_types::{Error, HashMap, Result, SqlState};
use regex_automata::{Anchored, Input, meta};

use alphabet::Alphabet;
use automaton::Automaton;
pub use parse::Flags;
use tree::{Node, Prefer, Shape};

use crate::function::affordable;

/// Bounds each automaton, and also the sum of those that find a pattern's groups.
const MAX_COMPILED_BYTES: usize = 10 << 20;
const PARSED_BYTES_PER_CHARACTER: usize = 512;

/// The library's search cannot be interrupted, and at worst takes a step for each byte of text and of automaton.
const MAX_UNBROKEN_STEPS: usize = 1 << 30;

fn invalid(cause: &str) -> Error {
    Error::new(SqlState(*b"2201B"), format!("invalid regular expression: {cause}"))
}

fn too_complex() -> Error {
    invalid("regular expression is too complex")
}

pub struct Regex {
    flags: Flags,
    finder: meta::Regex,
    root: Node,
    groups: usize,
    /// The automata read a text as this spells it.
    alphabet: Option<Alphabet>,
    finder_bytes: usize,
    compiled_bytes: Cell<usize>,
}

impl Regex {
    /// A statement uses its few patterns on every row, so each thread keeps the latest ones compiled.
    pub fn cached(pattern: &str, flags: Flags) -> Result<Rc<Regex>> {
        const KEPT: usize = 32;
        thread_local! {
            static COMPILED: RefCell<HashMap<String, Vec<Rc<Regex>>>> = RefCell::default();
        }
        COMPILED.with_borrow_mut(|compiled| {
            if let Some(regex) =
                compiled.get(pattern).into_iter().flatten().find(|regex| regex.flags == flags)
            {
                return Ok(regex.clone());
            }
            lg_memory::reserve(pattern.len() * PARSED_BYTES_PER_CHARACTER)?;
            let (root, groups, alphabet) = parse::parse(pattern, flags)?;
            let config = meta::Config::new().nfa_size_limit(Some(MAX_COMPILED_BYTES));
            let finder = meta::Builder::new()
                .configure(config)
                .build_from_hir(&root.hir)
                .map_err(|_| too_complex())?;
            let finder_bytes = finder.memory_usage();
            let regex = Rc::new(Regex {
                flags,
                finder,
                root,
                groups,
                alphabet,
                finder_bytes,
                compiled_bytes: Cell::new(0),
            });
            let bytes = |(pattern, kept): (&String, &Vec<Rc<Regex>>)| {
                kept.iter()
                    .map(|regex| pattern.len() + regex.finder_bytes + regex.compiled_bytes.get())
                    .sum::<usize>()
            };
            if compiled.len() == KEPT || compiled.iter().map(bytes).sum::<usize>() > MAX_COMPILED_BYTES {
                compiled.clear();
            }
            compiled.entry(pattern.into()).or_default().push(regex.clone());
            Ok(regex)
        })
    }

    pub fn is_match(&self, text: &str) -> Result<bool> {
        if self.is_brief(text) && self.alphabet.is_none() {
            Ok(self.finder.is_match(text))
        } else {
            Ok(self.search(text)?.next_start()?.is_some())
        }
    }

    fn is_brief(&self, text: &str) -> bool {
        text.len() * self.finder_bytes <= MAX_UNBROKEN_STEPS
    }

    pub fn search<'a>(&'a self, original: &'a str) -> Result<Search<'a>> {
        let spelt = self.alphabet.as_ref().map(|alphabet| alphabet.spell(original)).transpose()?;
        let (text, places) =
            spelt.map_or((original.into(), Vec::new()), |(text, places)| (text.into(), places));
        Ok(Search {
            regex: self,
            original,
            text,
            places,
            found: 0..0,
            from: 0,
            steps: 0,
            all_starts: Vec::new(),
        })
    }
}

/// The matches in one text.
pub struct Search<'a> {
    regex: &'a Regex,
    original: &'a str,
    /// What the automata read. All private places are in this.
    text: Cow<'a, str>,
    /// As [`Alphabet::spell`] gives them. Empty if the two texts are the same.
    places: Vec<usize>,
    /// The latest match.
    found: Range<usize>,
    from: usize,
    steps: usize,
    /// For a search that is not brief: at each place, whether a match starts there.
    all_starts: Vec<bool>,
}

impl<'a> Search<'a> {
    /// An empty match may follow right after one that is not empty.
    pub fn next_match(&mut self) -> Result<Option<Range<usize>>> {
        let Some(start) = self.next_start()? else { return Ok(None) };
        let end = self.best_end(&self.regex.root, start..self.text.len(), |_| true)?;
        let empty = end == start;
        self.from = end + if empty { self.text[end..].chars().next().map_or(1, char::len_utf8) } else { 0 };
        self.found = start..end;
        Ok(Some(self.in_original(start..end)))
    }

    fn in_original(&self, span: Range<usize>) -> Range<usize> {
        if self.places.is_empty() { span } else { self.places[span.start]..self.places[span.end] }
    }

    fn next_start(&mut self) -> Result<Option<usize>> {
        lg_memory::check()?;
        let (regex, text) = (self.regex, &*self.text);
        if regex.is_brief(text) {
            return Ok(regex.finder.find(Input::new(text).range(self.from..)).map(|found| found.start()));
        }
        if self.all_starts.is_empty() {
            self.all_starts = self.marked_starts(&regex.root, 0..text.len(), Anchored::No)?;
        }
        Ok((self.from..=self.text.len())
            .find(|&place| self.all_starts[place] && self.text.is_char_boundary(place)))
    }

    /// What each parenthesised group took of the latest match.
    pub fn groups(&mut self) -> Result<Vec<Option<&'a str>>> {
        let mut groups = vec![None; self.regex.groups];
        self.divide(&self.regex.root, self.found.clone(), &mut groups).map(|()| groups)
    }

    /// `node` matches all of `span`.
    fn divide(&mut self, node: &Node, span: Range<usize>, groups: &mut [Option<&'a str>]) -> Result<()> {
        match &node.shape {
            Shape::Plain => Ok(()),
            Shape::Group(number, inner) => {
                groups[*number] = Some(&self.original[self.in_original(span.clone())]);
                self.divide(inner, span, groups)
            }
            Shape::Sequence(parts) => {
                let ([first, rest], Range { start, end }) = (&**parts, span.clone());
                let may_follow = self.starts(rest, span.clone())?;
                let middle = self.best_end(first, span, may_follow)?;
                self.divide(first, start..middle, groups)?;
                self.divide(rest, middle..end, groups)
            }
            Shape::Choice(branches) => {
                for branch in branches {
                    if self.covers(branch, span.clone())? {
                        return self.divide(branch, span, groups);
                    }
                }
                Err(Error::internal("no branch of a pattern has its match"))
            }
            Shape::Star(inner) | Shape::UpTo(inner, _) if span.is_empty() => {
                let once = inner.prefer != Some(Prefer::Shorter) && self.covers(inner, span.clone())?;
                if once { self.divide(inner, span, groups) } else { Ok(()) }
            }
            Shape::Star(inner) => {
                let (may_follow, mut round) = (self.starts(node, span.clone())?, span.start..span.start);
                while round.end < span.end {
                    round = self.round(inner, round.end..span.end, &may_follow)?;
                }
                self.divide(inner, round, groups)
            }
            Shape::UpTo(inner, fewer) => {
                let mut round = span.start..span.start;
                for (left, rest) in fewer.iter().enumerate().rev() {
                    if round.end < span.end {
                        let rest = rest.get_or_init(|| Node::plain(inner.times(0, Some(left as u32))));
                        let may_follow = self.starts(rest, round.end..span.end)?;
                        round = self.round(inner, round.end..span.end, may_follow)?;
                    }
                }
                self.divide(inner, round, groups)
            }
        }
    }

    /// The next round of a repetition, which is not empty.
    fn round(
        &mut self,
        inner: &Node,
        span: Range<usize>,
        may_follow: impl Fn(usize) -> bool,
    ) -> Result<Range<usize>> {
        Ok(span.start..self.best_end(inner, span.clone(), |end| end > span.start && may_follow(end))?)
    }

    /// The end that `node` prefers, among those that are `possible`. There must be one.
    fn best_end(
        &mut self,
        node: &Node,
        span: Range<usize>,
        possible: impl Fn(usize) -> bool,
    ) -> Result<usize> {
        let mut best = None;
        self.scan(node, false, span, Anchored::Yes, |end| {
            best = Some(end).filter(|&end| possible(end)).or(best);
            let settled = best.is_some() && node.prefer == Some(Prefer::Shorter);
            if settled { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        best.ok_or_else(|| Error::internal("a pattern does not have its match"))
    }

    /// Tells from which places `node` matches the rest of `span`.
    fn starts(&mut self, node: &Node, span: Range<usize>) -> Result<impl Fn(usize) -> bool + use<>> {
        let starts = self.marked_starts(node, span.clone(), Anchored::Yes)?;
        Ok(move |place: usize| starts[place - span.start])
    }

    /// For each place in `span`, whether a match starts there. An `anchored` one ends where the span does.
    fn marked_starts(&mut self, node: &Node, span: Range<usize>, anchored: Anchored) -> Result<Vec<bool>> {
        let mut starts = vec![false; span.len() + 1];
        self.scan(node, true, span.clone(), anchored, |start| {
            starts[start - span.start] = true;
            ControlFlow::Continue(())
        })?;
        Ok(starts)
    }

    fn covers(&mut self, node: &Node, span: Range<usize>) -> Result<bool> {
        Ok(self.starts(node, span.clone())?(span.start))
    }

    fn scan(
        &mut self,
        node: &Node,
        backwards: bool,
        span: Range<usize>,
        anchored: Anchored,
        visit: impl FnMut(usize) -> ControlFlow<()>,
    ) -> Result<()> {
        let slot = &node.automata[usize::from(backwards)];
        let automaton = match slot.get() {
            Some(automaton) => automaton,
            None if self.regex.compiled_bytes.get() > MAX_COMPILED_BYTES => return Err(too_complex()),
            None => {
                let automaton = Automaton::new(&node.hir, backwards)?;
                self.regex.compiled_bytes.update(|bytes| bytes + automaton.size());
                slot.get_or_init(|| automaton)
            }
        };
        self.steps += automaton.scan(&self.text, span, anchored, visit)?;
        affordable(self.steps)
    }
}
