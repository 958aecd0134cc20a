//! A pattern as a tree whose parts each prefer a longer or a shorter match.
//!
//! PostgreSQL does not take the first way to match, as Perl does. The whole pattern takes the longest or the shortest
//! text that it can. Its parts then divide that text from left to right, each by its own preference.

use std::cell::OnceCell;

use regex_syntax::hir::{Hir, Repetition};

use super::automaton::Automaton;

#[derive(Clone, Copy, PartialEq)]
pub enum Prefer {
    Longer,
    Shorter,
}

pub struct Node {
    pub shape: Shape,
    pub hir: Hir,
    pub prefer: Option<Prefer>,
    /// Its parts have different preferences.
    mixed: bool,
    pub captures: bool,
    /// Reading forwards and backwards. Most are never needed.
    pub automata: [OnceCell<Automaton>; 2],
}

pub enum Shape {
    /// It captures nothing, so only its length matters.
    Plain,
    Group(usize, Box<Node>),
    Sequence(Box<[Node; 2]>),
    Choice(Vec<Node>),
    /// Any number of rounds.
    Star(Box<Node>),
    /// At most as many rounds as the list is long. Item `n` is made when needed, and matches up to `n` rounds.
    UpTo(Box<Node>, Vec<OnceCell<Node>>),
}

/// `*`, `+?`, `{2,5}`. A fixed count has no preference of its own.
#[derive(Clone, Copy)]
pub struct Quantifier {
    pub min: u32,
    pub max: Option<u32>,
    pub prefer: Option<Prefer>,
}

fn clash(a: Option<Prefer>, b: Option<Prefer>) -> bool {
    a.zip(b).is_some_and(|(a, b)| a != b)
}

impl Node {
    pub fn plain(hir: Hir) -> Node {
        Node {
            shape: Shape::Plain,
            hir,
            prefer: None,
            mixed: false,
            captures: false,
            automata: Default::default(),
        }
    }

    /// The first of `parts` that has a preference decides.
    fn of(hir: Hir, parts: &[&Node]) -> Node {
        let prefer = parts.iter().find_map(|part| part.prefer);
        let mixed = parts.iter().any(|part| part.mixed || clash(part.prefer, prefer));
        Node { prefer, mixed, captures: parts.iter().any(|part| part.captures), ..Node::plain(hir) }
    }

    fn shaped(self, shape: Shape) -> Node {
        if self.captures { Node { shape, ..self } } else { self }
    }

    pub fn group(number: usize, inner: Node) -> Node {
        Node { captures: true, ..Node::of(inner.hir.clone(), &[&inner]) }
            .shaped(Shape::Group(number, inner.into()))
    }

    fn then(self, rest: Node) -> Node {
        let both = Node::of(Hir::concat(vec![self.hir.clone(), rest.hir.clone()]), &[&self, &rest]);
        both.shaped(Shape::Sequence([self, rest].into()))
    }

    /// Neighbours that capture nothing and agree in their preference count as one part.
    pub fn sequence(items: Vec<Node>) -> Node {
        let (mut parts, mut run, mut prefer) = (Vec::new(), Vec::new(), None);
        for item in items {
            if item.captures || item.mixed || clash(item.prefer, prefer) {
                if !run.is_empty() {
                    parts.push(Node {
                        prefer: prefer.take(),
                        ..Node::plain(Hir::concat(std::mem::take(&mut run)))
                    });
                }
                parts.push(item);
            } else {
                prefer = prefer.or(item.prefer);
                run.push(item.hir);
            }
        }
        if !run.is_empty() || parts.is_empty() {
            parts.push(Node { prefer, ..Node::plain(Hir::concat(run)) });
        }
        parts.into_iter().rev().reduce(|rest, part| part.then(rest)).expect("there is a part")
    }

    pub fn choice(mut branches: Vec<Node>) -> Node {
        if branches.len() == 1 {
            return branches.remove(0);
        }
        let hir = Hir::alternation(branches.iter().map(|branch| branch.hir.clone()).collect());
        let longer = Node::preferring(Some(Prefer::Longer), Hir::empty());
        Node::of(hir, &[&longer].into_iter().chain(&branches).collect::<Vec<_>>())
            .shaped(Shape::Choice(branches))
    }

    fn preferring(prefer: Option<Prefer>, hir: Hir) -> Node {
        Node { prefer, ..Node::plain(hir) }
    }

    pub fn times(&self, min: u32, max: Option<u32>) -> Hir {
        Hir::repetition(Repetition { min, max, greedy: true, sub: self.hir.clone().into() })
    }

    pub fn repeated(self, Quantifier { min, max, prefer }: Quantifier) -> Node {
        if max == Some(0) {
            return Node::plain(Hir::empty());
        }
        let all = Node::of(self.times(min, max), &[&Node::preferring(prefer, Hir::empty()), &self]);
        // Groups keep their last match, so the rounds before a last one that is certain need not be divided.
        match (min.checked_sub(1), max) {
            (Some(fewer), _) => {
                let before = Node::preferring(all.prefer, self.times(fewer, max.map(|max| max - 1)));
                all.shaped(Shape::Sequence([before, self].into()))
            }
            (None, None) => all.shaped(Shape::Star(self.into())),
            (None, Some(max)) if all.captures => {
                all.shaped(Shape::UpTo(self.into(), (0..max).map(|_| OnceCell::new()).collect()))
            }
            (None, Some(_)) => all,
        }
    }
}
