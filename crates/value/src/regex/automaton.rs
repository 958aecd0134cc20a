//! Finds every length at which a part of a pattern matches, in one pass.

use std::cell::RefCell;
use std::ops::{ControlFlow, Range};

use lg_types::{Error, Result};
use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson::{self, WhichCaptures};
use regex_automata::{Anchored, Input, MatchKind};
use regex_syntax::hir::Hir;

use super::{MAX_COMPILED_BYTES, too_complex};

pub struct Automaton {
    dfa: Box<DFA>,
    cache: Box<RefCell<Cache>>,
}

impl Automaton {
    pub fn new(hir: &Hir, backwards: bool) -> Result<Automaton> {
        let config = thompson::Config::new().reverse(backwards).which_captures(WhichCaptures::None);
        let nfa = thompson::Compiler::new()
            .configure(config.nfa_size_limit(Some(MAX_COMPILED_BYTES)))
            .build_from_hir(hir);
        let config =
            DFA::config().match_kind(MatchKind::All).cache_capacity(64 << 10).skip_cache_capacity_check(true);
        let dfa = DFA::builder().configure(config).build_from_nfa(nfa.map_err(|_| too_complex())?);
        let dfa = dfa.map_err(|_| too_complex())?;
        Ok(Automaton { cache: RefCell::new(dfa.create_cache()).into(), dfa: dfa.into() })
    }

    pub fn size(&self) -> usize {
        self.dfa.get_nfa().memory_usage()
    }

    /// Reads `span` from one end, and visits each place where a match that began there can stop, nearest first.
    /// Unless it is `anchored`, a match may begin anywhere on the way. Returns how many bytes it read.
    pub fn scan(
        &self,
        text: &str,
        span: Range<usize>,
        anchored: Anchored,
        mut visit: impl FnMut(usize) -> ControlFlow<()>,
    ) -> Result<usize> {
        let (dfa, cache, backwards) =
            (&self.dfa, &mut *self.cache.borrow_mut(), self.dfa.get_nfa().is_reverse());
        let input = Input::new(text).span(span.clone()).anchored(anchored);
        let start = if backwards {
            dfa.start_state_reverse(cache, &input)
        } else {
            dfa.start_state_forward(cache, &input)
        };
        let mut state = start.map_err(Error::internal)?;
        for length in 0..=span.len() {
            if length % 64 == 63 {
                lg_memory::check()?;
            }
            let place = if backwards { span.end - length } else { span.start + length };
            // A match shows only once the byte beyond it is known, as `$` and `\y` depend on that.
            let next = match text.as_bytes().get(place.wrapping_sub(backwards.into())) {
                Some(&byte) => dfa.next_state(cache, state, byte),
                None => dfa.next_eoi_state(cache, state),
            };
            state = next.map_err(Error::internal)?;
            if state.is_dead() || state.is_match() && visit(place).is_break() {
                return Ok(length);
            }
        }
        Ok(span.len())
    }
}
