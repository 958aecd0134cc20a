//! Reads a regular expression's text.

use lg_types::{Error, Result, error};
use regex_syntax::hir::{Class, ClassUnicode, Hir, Look, LookSet};

use super::alphabet::Alphabet;
use super::bracket::{self, range};
use super::tree::{Node, Prefer, Quantifier};
use super::{invalid, too_complex};
use crate::Letters;

/// Each group and each lazy quantifier deepens the tree, and holds a copy of what lies below it.
const MAX_LEVELS: usize = 200;
const MAX_COPIED_BYTES: usize = 256 << 10;
const MAX_COUNT: u32 = 255;
/// A set with more ranges is worth an [`Alphabet`].
const MANY_RANGES: usize = 100;

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Flags {
    pub(super) letters: Letters,
    /// The text is all ASCII, so that the smaller classes of the locale `C` will do.
    pub(super) reads_ascii: bool,
    pub(super) any_case: bool,
    /// `.` and `[^..]` do not match a newline.
    stop_at_lines: bool,
    /// `^` and `$` match beside a newline.
    anchor_at_lines: bool,
    /// White space and `#` comments are passed over.
    expanded: bool,
    literal: bool,
}

impl Flags {
    /// For a search in `text`.
    pub fn new(letters: Letters, text: &str) -> Flags {
        Flags { letters, reads_ascii: letters.for_text(text) == Letters::Ascii, ..Flags::default() }
    }

    pub fn with(mut self, letters: impl IntoIterator<Item = char>) -> Result<Flags> {
        for letter in letters {
            match letter {
                'i' | 'c' => self.any_case = letter == 'i',
                'x' | 't' => self.expanded = letter == 'x',
                'q' => self.literal = true,
                'm' | 'n' | 'p' | 's' | 'w' => {
                    (self.stop_at_lines, self.anchor_at_lines) =
                        ("mnp".contains(letter), "mnw".contains(letter))
                }
                'b' | 'e' => {
                    return Err(Error::unsupported(format!("the regular expression option \"{letter}\"")));
                }
                _ => {
                    return Err(error!(
                        INVALID_PARAMETER_VALUE,
                        "invalid regular expression option: \"{letter}\""
                    ));
                }
            }
        }
        Ok(self)
    }
}

/// Returns the tree, how many groups it has, and how a text must be spelt for it.
pub fn parse(pattern: &str, flags: Flags) -> Result<(Node, usize, Option<Alphabet>)> {
    let mut parser = Parser::new(pattern, flags, None);
    let mut root = parser.whole()?;
    if !flags.reads_ascii
        && (parser.finds_words || parser.sets.iter().any(|set| set.ranges().len() > MANY_RANGES))
    {
        parser = Parser::new(pattern, flags, Some(Alphabet::new(&parser.sets, parser.finds_words)?));
        root = parser.whole()?;
    }
    Ok((root, parser.groups, parser.alphabet))
}

pub struct Parser<'a> {
    pub rest: &'a str,
    pub flags: Flags,
    alphabet: Option<Alphabet>,
    /// What an alphabet would have to tell apart.
    sets: Vec<ClassUnicode>,
    finds_words: bool,
    groups: usize,
    depth: usize,
    levels: usize,
    length: usize,
}

/// What a backslash and the text after it stand for.
pub enum Escape {
    Char(char),
    Class(ClassUnicode),
    Constraint(Look),
}

impl<'a> Parser<'a> {
    fn new(pattern: &'a str, flags: Flags, alphabet: Option<Alphabet>) -> Parser<'a> {
        let (sets, finds_words, groups, depth, levels) = Default::default();
        Parser {
            rest: pattern,
            flags,
            alphabet,
            sets,
            finds_words,
            groups,
            depth,
            levels,
            length: pattern.len(),
        }
    }

    fn whole(&mut self) -> Result<Node> {
        self.affords(1)?;
        self.options()?;
        if self.flags.literal {
            return Ok(Node::plain(Hir::concat(self.rest.chars().map(|c| self.single(c)).collect())));
        }
        let root = self.choice()?;
        if self.rest.is_empty() { Ok(root) } else { Err(invalid("parentheses () not balanced")) }
    }

    pub fn eat(&mut self, prefix: &str) -> bool {
        self.rest.strip_prefix(prefix).map(|rest| self.rest = rest).is_some()
    }

    pub fn next(&mut self) -> Option<char> {
        let c = self.rest.chars().next()?;
        self.rest = &self.rest[c.len_utf8()..];
        Some(c)
    }

    /// `***=` or `(?i)`, which can only stand first.
    fn options(&mut self) -> Result<()> {
        if self.flags.literal || self.eat("***=") {
            self.flags.literal = true;
            return Ok(());
        }
        self.eat("***:");
        if let Some(rest) = self.rest.strip_prefix("(?").filter(|rest| rest.starts_with(char::is_alphabetic))
        {
            let known =
                |(letters, _): &(&str, _)| letters.chars().all(|letter| "bceimnpqstwx".contains(letter));
            let (letters, rest) =
                rest.split_once(')').filter(known).ok_or_else(|| invalid("invalid embedded option"))?;
            (self.flags, self.rest) = (self.flags.with(letters.chars())?, rest);
        }
        Ok(())
    }

    fn skip_comments(&mut self) {
        loop {
            let after = |end| self.rest.split_once(end).map_or("", |(_, rest)| rest);
            self.rest = match self.rest.as_bytes() {
                [b'(', b'?', b'#', ..] => after(')'),
                [b'#', ..] if self.flags.expanded => after('\n'),
                [b' ' | b'\t'..=b'\r', ..] if self.flags.expanded => &self.rest[1..],
                _ if self.flags.expanded
                    && self.flags.letters == Letters::Unicode
                    && self.rest.starts_with(char::is_whitespace) =>
                {
                    self.rest.trim_start()
                }
                _ => return,
            };
        }
    }

    fn affords(&self, levels: usize) -> Result<()> {
        if levels > MAX_LEVELS || levels * self.length > MAX_COPIED_BYTES {
            return Err(error!(
                STATEMENT_TOO_COMPLEX,
                "a regular expression is too long, or has too many groups"
            ));
        }
        Ok(())
    }

    fn deepen(&mut self) -> Result<()> {
        self.levels += 1;
        self.affords(self.levels + self.depth)
    }

    fn choice(&mut self) -> Result<Node> {
        let mut branches = vec![self.branch()?];
        while self.eat("|") {
            branches.push(self.branch()?);
        }
        Ok(Node::choice(branches))
    }

    fn branch(&mut self) -> Result<Node> {
        let mut items = Vec::new();
        loop {
            self.skip_comments();
            if self.rest.is_empty() || self.rest.starts_with(['|', ')']) {
                return Ok(Node::sequence(items));
            }
            if self.quantifier()?.is_some() {
                return Err(invalid("quantifier operand invalid"));
            }
            let item = self.item()?;
            items.push(item);
        }
    }

    /// A constraint, or an atom with its quantifier.
    fn item(&mut self) -> Result<Node> {
        lg_memory::check()?;
        let by_line = self.flags.anchor_at_lines;
        let atom = match self.next().ok_or_else(too_complex)? {
            '^' => return self.look(if by_line { Look::StartLF } else { Look::Start }),
            '$' => return self.look(if by_line { Look::EndLF } else { Look::End }),
            '[' if self.eat("[:<:]]") => return self.look(Look::WordStartAscii),
            '[' if self.eat("[:>:]]") => return self.look(Look::WordEndAscii),
            '[' if self.eat("^") => bracket::parse(self).map(|class| Node::plain(self.all_but(class)))?,
            '[' => bracket::parse(self).map(|class| Node::plain(self.set(class)))?,
            '.' => Node::plain(self.all_but(ClassUnicode::empty())),
            '(' => self.group()?,
            '\\' => match self.escape()? {
                Escape::Char(c) => Node::plain(self.single(c)),
                Escape::Class(class) => Node::plain(self.set(class)),
                Escape::Constraint(constraint) => return self.look(constraint),
            },
            c => Node::plain(self.single(c)),
        };
        self.skip_comments();
        Ok(match self.quantifier()? {
            Some(quantifier) => atom.repeated(quantifier),
            None => atom,
        })
    }

    fn group(&mut self) -> Result<Node> {
        if ["?=", "?!", "?<=", "?<!"].iter().any(|opening| self.rest.starts_with(opening)) {
            return Err(Error::unsupported("look-ahead or look-behind in a regular expression"));
        }
        let number = (!self.eat("?:")).then_some(self.groups);
        self.groups += usize::from(number.is_some());
        self.depth += 1;
        if number.is_some() {
            self.deepen()?
        } else {
            self.affords(self.levels + self.depth)?
        }
        let inner = self.choice()?;
        self.depth -= 1;
        match number {
            _ if !self.eat(")") => Err(invalid("parentheses () not balanced")),
            Some(number) => Ok(Node::group(number, inner)),
            None => Ok(inner),
        }
    }

    fn quantifier(&mut self) -> Result<Option<Quantifier>> {
        let (min, max, is_fixed) = match self.rest.as_bytes() {
            [b'{', b'0'..=b'9', ..] => self.bounds()?,
            _ if self.eat("*") => (0, None, false),
            _ if self.eat("+") => (1, None, false),
            _ if self.eat("?") => (0, Some(1), false),
            _ => return Ok(None),
        };
        let prefer = if self.eat("?") { self.deepen().map(|()| Prefer::Shorter)? } else { Prefer::Longer };
        Ok(Some(Quantifier { min, max, prefer: Some(prefer).filter(|_| !is_fixed) }))
    }

    /// `{m}`, `{m,}` or `{m,n}`, and whether it is the first.
    fn bounds(&mut self) -> Result<(u32, Option<u32>, bool)> {
        let (inside, rest) =
            self.rest[1..].split_once('}').ok_or_else(|| invalid("braces {} not balanced"))?;
        self.rest = rest;
        let count = |digits: &str| {
            digits.parse().ok().filter(|&count| count <= MAX_COUNT && !digits.starts_with('+'))
        };
        let bounds = || match inside.split_once(',') {
            None => Some((count(inside)?, count(inside), true)),
            Some((min, "")) => Some((count(min)?, None, false)),
            Some((min, max)) => (count(min)? <= count(max)?).then_some((count(min)?, count(max), false)),
        };
        bounds().ok_or_else(|| invalid("invalid repetition count(s)"))
    }

    pub fn escape(&mut self) -> Result<Escape> {
        let (bad, start) = (|| invalid("invalid escape \\ sequence"), self.rest);
        let letter = self.next().ok_or_else(bad)?;
        let code = match letter {
            'd' | 's' | 'w' | 'D' | 'S' | 'W' => {
                return Ok(Escape::Class(bracket::shorthand(letter, self.flags)));
            }
            'A' => return Ok(Escape::Constraint(Look::Start)),
            'Z' => return Ok(Escape::Constraint(Look::End)),
            'm' => return Ok(Escape::Constraint(Look::WordStartAscii)),
            'M' => return Ok(Escape::Constraint(Look::WordEndAscii)),
            'y' => return Ok(Escape::Constraint(Look::WordAscii)),
            'Y' => return Ok(Escape::Constraint(Look::WordAsciiNegate)),
            _ if let Some(index) = "abBefnrtv".find(letter) => {
                Some(b"\x07\x08\\\x1b\x0c\n\r\t\x0b"[index].into())
            }
            'c' => self.next().map(|c| u32::from(c) & 0x1f),
            'u' => self.number(16, 4, 4),
            'U' => self.number(16, 8, 8),
            'x' => self.number(16, 1, 255),
            '0' => {
                self.rest = start;
                self.number(8, 1, 3)
            }
            '1'..='9' => return Err(Error::unsupported("a back-reference in a regular expression")),
            _ => Some(letter.into()).filter(|_| !letter.is_ascii_alphabetic()),
        };
        code.and_then(char::from_u32).map(Escape::Char).ok_or_else(bad)
    }

    fn number(&mut self, radix: u32, fewest: usize, most: usize) -> Option<u32> {
        let digits;
        (digits, self.rest) =
            self.rest.split_at(self.rest.chars().take(most).take_while(|c| c.is_digit(radix)).count());
        u32::from_str_radix(digits, radix).ok().filter(|_| digits.len() >= fewest)
    }

    fn look(&mut self, look: Look) -> Result<Node> {
        self.finds_words |= LookSet::singleton(look).contains_word();
        Ok(Node::plain(Hir::look(look)))
    }

    fn single(&mut self, c: char) -> Hir {
        self.set(bracket::single(c, self.flags))
    }

    fn set(&mut self, class: ClassUnicode) -> Hir {
        if let Some(alphabet) = &self.alphabet {
            return Hir::class(Class::Unicode(alphabet.set(&class)));
        }
        self.sets.extend((!self.flags.reads_ascii).then(|| class.clone()));
        Hir::class(Class::Unicode(class))
    }

    fn all_but(&mut self, mut class: ClassUnicode) -> Hir {
        if self.flags.stop_at_lines {
            class.union(&range('\n', '\n'));
        }
        class.negate();
        self.set(class)
    }
}
