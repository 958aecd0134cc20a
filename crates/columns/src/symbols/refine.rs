//! Learns a table of symbols, and improves it for text that is long enough to repay the time.
//!
//! FSST's own training ranks a symbol by the bytes that it covers. But what counts, on the wire and in the coder's steps,
//! is the codes that it saves over the other symbols. So each round codes a sample, and swaps the symbols that save
//! fewest for the commonest pairs of neighbours.

use std::cmp::Reverse;

use fsst::{Compressor, ESCAPE_CODE};

use super::{SEPARATOR, SEPARATOR_CODE, word};

/// Symbols of this many bytes or more must differ in their first so many, by which a coder finds them.
const KEY_BYTES: u8 = 3;
const SLOT_BITS: u32 = 14;
/// More rounds, or a larger sample, gain about 1%.
const ROUNDS: usize = 9;
const SAMPLE_BYTES: usize = 32 << 10;
const PIECE_BYTES: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Symbol {
    /// The first is lowest, and the rest are zero.
    pub bytes: u64,
    pub length: u8,
}

impl Symbol {
    fn first(length: u8, of: u64) -> Symbol {
        Symbol { bytes: of & u64::MAX >> (64 - 8 * length), length }
    }

    fn then(self, next: Symbol) -> Symbol {
        Symbol {
            bytes: self.bytes | next.bytes << (8 * self.length),
            length: (self.length + next.length).min(8),
        }
    }

    fn separates(self) -> bool {
        self.bytes.to_le_bytes().contains(&SEPARATOR)
    }

    fn slot(self) -> usize {
        let Symbol { bytes, length } = Symbol::first(self.length.min(KEY_BYTES), self.bytes);
        ((bytes << 2 | u64::from(length)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - SLOT_BITS)) as usize
    }
}

/// Every symbol of a table, with its code.
pub fn with_codes(learnt: &[Symbol]) -> impl Iterator<Item = (Symbol, u8)> {
    learnt
        .iter()
        .copied()
        .zip(0..SEPARATOR_CODE)
        .chain([(Symbol::first(1, SEPARATOR.into()), SEPARATOR_CODE)])
}

/// A symbol's code, or 256 plus a byte that has none.
type Token = usize;
const TOKENS: usize = 512;

struct Table {
    /// By token.
    symbols: Vec<Option<Symbol>>,
    /// By slot.
    codes: Vec<u8>,
}

impl Table {
    fn new(trained: &[Symbol]) -> Table {
        let escaped = |token: usize| Some(Symbol::first(1, token.checked_sub(256)? as u64));
        let mut table =
            Table { symbols: (0..TOKENS).map(escaped).collect(), codes: vec![ESCAPE_CODE; 1 << SLOT_BITS] };
        with_codes(trained).for_each(|(symbol, code)| table.put(code.into(), symbol));
        table
    }

    /// It displaces the symbols that had its code or its slot.
    fn put(&mut self, code: usize, symbol: Symbol) {
        for old in [code, self.codes[symbol.slot()].into()] {
            self.symbols[old].take().into_iter().for_each(|old| self.codes[old.slot()] = ESCAPE_CODE);
        }
        (self.symbols[code], self.codes[symbol.slot()]) = (Some(symbol), code as u8);
    }

    /// With symbols of up to `longest` bytes.
    fn tokens(&self, mut text: &[u8], longest: u8) -> impl Iterator<Item = Token> {
        std::iter::from_fn(move || {
            let (first, word, most) = (*text.first()?, word(text), text.len().min(longest.into()) as u8);
            let find = |key| {
                let code = usize::from(self.codes[Symbol::first(key, word).slot()]);
                let fits = |own: &Symbol| own.length <= most && *own == Symbol::first(own.length, word);
                Some((code, self.symbols[code].filter(fits)?.length))
            };
            let (token, length) =
                (1..=KEY_BYTES).rev().find_map(find).unwrap_or((256 + usize::from(first), 1));
            text = &text[length.into()..];
            Some(token)
        })
    }

    /// How many more bytes each use of a symbol would take without it.
    fn saving(&self, Symbol { bytes, length }: Symbol) -> i64 {
        self.tokens(&bytes.to_le_bytes()[..length.into()], length - 1).map(cost).sum::<i64>() - 1
    }

    fn improve(&mut self, tokens: &[Token]) {
        let (mut uses, mut pairs) =
            ([0; TOKENS], Vec::from_iter(tokens.windows(2).map(|two| (two[0] * TOKENS + two[1]) as u32)));
        tokens.iter().for_each(|&token| uses[token] += 1);
        pairs.sort_unstable();
        let savings =
            Vec::from_iter(self.symbols[..256].iter().map(|own| own.map_or(0, |own| self.saving(own))));

        let joined = pairs.chunk_by(|a, b| a == b).filter(|same| same.len() > 2).filter_map(|same| {
            let (count, parts) = (same.len() as i64, [same[0] as usize / TOKENS, same[0] as usize % TOKENS]);
            let (first, second) =
                (self.symbols[parts[0]].filter(|own| own.length < 8)?, self.symbols[parts[1]]?);
            let symbol = first.then(second);
            let rival = usize::from(self.codes[symbol.slot()]);
            let lost = (uses[rival] - if parts.contains(&rival) { count } else { 0 }) * savings[rival];
            // One that is cut short saves no code at once, but often lets the next symbol reach further.
            let is_cut = first.length + second.length > symbol.length;
            let saved = if is_cut { count / 2 } else { count * (cost(parts[0]) + cost(parts[1]) - 1) };
            Some((saved - lost, symbol))
        });
        let escaped =
            (256..TOKENS).filter_map(|token| Some((uses[token] * (cost(token) - 1), self.symbols[token]?)));
        let mut candidates =
            Vec::from_iter(joined.chain(escaped).filter(|(gain, symbol)| *gain > 0 && !symbol.separates()));
        candidates.sort_unstable_by_key(|(gain, ..)| Reverse(*gain));

        let worth = |code: usize| uses[code] * savings[code];
        let mut weakest = Vec::from_iter(0..usize::from(SEPARATOR_CODE));
        weakest.sort_by_key(|&code| worth(code));
        let mut is_settled: [_; 256] = std::array::from_fn(|code| code == usize::from(SEPARATOR_CODE));
        for (gain, symbol) in candidates.into_iter().take(weakest.len()) {
            let code = match self.codes[symbol.slot()] {
                // A slight lead in a sample is chance.
                ESCAPE_CODE => weakest
                    .iter()
                    .copied()
                    .find(|&code| !is_settled[code])
                    .filter(|&code| gain > worth(code) * 3 / 2),
                rival => Some(usize::from(rival)).filter(|&rival| !is_settled[rival]),
            };
            if let Some(code) = code {
                self.put(code, symbol);
                is_settled[code] = true;
            }
        }
    }
}

/// In bytes.
fn cost(token: Token) -> i64 {
    if token < 256 { 1 } else { 2 }
}

/// The library's table for `texts`, by code.
pub fn train(texts: &[&[u8]]) -> Vec<Symbol> {
    let trained = Compressor::train(&texts.to_vec());
    let symbols = trained.symbol_table().iter().zip(trained.symbol_lengths());
    let symbols = symbols.map(|(symbol, &length)| Symbol { bytes: symbol.to_u64(), length });
    let mut symbols = Vec::from_iter(symbols.filter(|symbol| symbol.length > 0 && !symbol.separates()));
    // The single bytes come last, and can least be spared.
    symbols.split_off(symbols.len().saturating_sub(SEPARATOR_CODE.into()))
}

/// On its sample of `texts`, the result is never worse than `trained`.
pub fn refine(trained: &[Symbol], texts: &[&[u8]]) -> Vec<Symbol> {
    let pieces = texts.iter().flat_map(|text| text.chunks(PIECE_BYTES));
    let step = texts.iter().map(|text| text.len() + 1).sum::<usize>().div_ceil(SAMPLE_BYTES);
    let sample = Vec::from_iter(pieces.step_by(step.max(1))).join(&SEPARATOR);
    let mut table = Table::new(trained);
    let round = |_| {
        let tokens = Vec::from_iter(table.tokens(&sample, 8));
        let symbols = table.symbols[..SEPARATOR_CODE.into()].iter().flatten().copied().collect();
        table.improve(&tokens);
        (tokens.into_iter().map(cost).sum::<i64>(), symbols)
    };
    (0..ROUNDS).map(round).min_by_key(|(bytes, _)| *bytes).expect("there is a round").1
}

#[cfg(test)]
mod tests {
    use super::super::coder::Coder;
    use super::*;

    #[test]
    fn it_shortens_text_that_it_has_not_seen_by_a_tenth() {
        let mut rng = fastrand::Rng::with_seed(1);
        let pages = ["basket", "checkout", "search", "help/returns", "account/orders", "offers"];
        let mut visit = |_| {
            let (user, page, status) = (rng.u32(..), pages[rng.usize(..6)], rng.u16(200..600));
            format!(r#"{{"user":"{user:08x}","url":"https://shop.example/{page}","status":{status}}}"#)
        };
        let [seen, unseen] = [(); 2].map(|()| String::from_iter((0..2000).map(&mut visit)).into_bytes());
        let trained = train(&[&seen]);
        let [after, before] = [refine(&trained, &[&seen]), trained].map(|symbols| {
            let mut codes = Vec::new();
            Coder::new(&symbols).code(&unseen, &mut codes);
            codes.len()
        });
        assert!(after < before - before / 10, "{after} against {before}");
    }
}
