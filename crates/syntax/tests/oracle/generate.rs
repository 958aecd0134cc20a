//! Draws statements from `statements.txt`, and damages them.

use std::collections::BTreeMap;

use fastrand::Rng;

pub struct Generator {
    /// Each rule's choices, and each choice's tokens.
    rules: BTreeMap<&'static str, Vec<Vec<&'static str>>>,
    vocabulary: Vec<String>,
}

impl Generator {
    pub fn new() -> Generator {
        let (mut rules, mut rule) = (BTreeMap::<_, Vec<_>>::new(), "");
        for line in
            include_str!("statements.txt").lines().filter(|line| !line.is_empty() && !line.starts_with('#'))
        {
            let choices;
            (rule, choices) =
                if line.starts_with(' ') { (rule, line) } else { line.split_once(' ').unwrap() };
            rules
                .entry(rule)
                .or_default()
                .extend(choices.split(" ¦ ").map(|choice| choice.split_whitespace().collect()));
        }
        let tokens =
            rules.values().flatten().flatten().filter(|token: &&&str| !token.starts_with(['‹', '{', '}']));
        let vocabulary = tokens.map(|token| token.to_string()).chain(crate::postgres::keywords()).collect();
        Generator { rules, vocabulary }
    }

    pub fn draw(&self, rule: &str, rng: &mut Rng) -> Vec<&str> {
        let mut tokens = Vec::new();
        let budget = rng.usize(5..60);
        self.expand(rule, budget, rng, &mut tokens);
        tokens
    }

    /// Past its `budget` of tokens it takes each rule's first choice and nothing optional, and so ends.
    fn expand<'a>(&'a self, rule: &str, budget: usize, rng: &mut Rng, out: &mut Vec<&'a str>) {
        let choices = &self.rules[rule];
        let mut tokens =
            choices[if out.len() > budget || budget == 0 { 0 } else { rng.usize(..choices.len()) }].iter();
        while let Some(&token) = tokens.next() {
            match token {
                "{" if out.len() > budget || rng.u8(..5) < 3 => _ = tokens.find(|token| **token == "}"),
                "{" | "}" => {}
                _ if let Some(rule) = token.strip_prefix('‹') => {
                    self.expand(rule, budget.saturating_sub(1), rng, out)
                }
                _ => out.push(token),
            }
        }
    }

    pub fn damage<'a>(&'a self, tokens: &mut Vec<&'a str>, rng: &mut Rng) {
        let (at, other) = (rng.usize(..tokens.len()), rng.usize(..tokens.len()));
        let word = &self.vocabulary[rng.usize(..self.vocabulary.len())];
        match rng.u8(..7) {
            0 if tokens.len() > 1 => _ = tokens.remove(at),
            1 => tokens.swap(at, other),
            2 => tokens.insert(at, tokens[other]),
            3 => tokens.insert(at + 1, word),
            4 => tokens.truncate(at + 1),
            _ => tokens[at] = word,
        }
    }
}

/// With `tightly`, some tokens have nothing between them, and may run together.
pub fn spell(tokens: &[&str], tightly: bool, rng: &mut Rng) -> String {
    let mut text = String::new();
    for token in tokens {
        text += token;
        text += match rng.u8(..30) {
            0 => "\n",
            1 => " /* /* ; */ */ ",
            2 => " -- é\r\n",
            3..12 if tightly => "",
            _ => " ",
        };
    }
    text
}
