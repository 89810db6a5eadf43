//! Splits texts into tokens. A change of the tokens needs a new `PageFormat`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use icu_properties::props::{
    DefaultIgnorableCodePoint, GeneralCategory, GeneralCategoryGroup, LineBreak, Script,
};
use icu_properties::{CodePointMapData, CodePointSetData};
use unicase::UniCase;
use unicode_normalization::UnicodeNormalization;
use unicode_segmentation::UnicodeSegmentation;

const ZERO_WIDTH_SPACE: char = '\u{200B}';
const ARABIC_TATWEEL: char = '\u{640}';

fn get_category(character: char) -> GeneralCategory {
    CodePointMapData::<GeneralCategory>::new().get(character)
}

fn is_separator(character: char) -> bool {
    let categories = GeneralCategoryGroup::Punctuation.union(GeneralCategoryGroup::Symbol);
    // Circled letters are symbols, and two apostrophes are letters.
    categories.contains(get_category(character)) && !character.is_alphabetic()
        || matches!(character, ZERO_WIDTH_SPACE | '\u{2BB}' | '\u{2BC}')
}

/// Whether `character` is a superscript, a fraction or a similar number. A subscript stays in its word.
fn is_detached_number(character: char) -> bool {
    get_category(character) == GeneralCategory::OtherNumber && !('₀'..='₉').contains(&character)
}

/// Whether `character` is invisible, an accent, or an optional mark of Hebrew, Arabic or Syriac.
fn is_ignored(character: char) -> bool {
    match character {
        '\u{300}'..='\u{74F}'
        | '\u{870}'..='\u{8FF}'
        | '\u{1AB0}'..='\u{1AFF}'
        | '\u{1DC0}'..='\u{1DFF}'
        | '\u{20D0}'..='\u{20FF}'
        | '\u{FB1E}'
        | '\u{FE20}'..='\u{FE2F}'
            if GeneralCategoryGroup::Mark.contains(get_category(character)) =>
        {
            true
        }
        ARABIC_TATWEEL => true,
        _ => CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character),
    }
}

/// Maps the lowercase Latin letters that Unicode does not decompose to their base letters.
fn fold_letter(character: char) -> char {
    match character {
        'đ' => 'd',
        'ħ' => 'h',
        'ı' => 'i',
        'ł' => 'l',
        'ø' => 'o',
        'ŧ' => 't',
        _ => character,
    }
}

/// Whether `character` is of a script that has no spaces between its words, other than Chinese.
fn is_unspaced_letter(character: char) -> bool {
    const SCRIPTS: [Script; 7] = [
        Script::Hiragana,
        Script::Katakana,
        Script::Bopomofo,
        Script::Yi,
        Script::Javanese,
        Script::Balinese,
        Script::Buginese,
    ];
    // The marks for a long vowel and for a repetition belong to both kana scripts, and so have neither.
    matches!(character, 'ー' | '〱'..='〵')
        || CodePointMapData::<LineBreak>::new().get(character) == LineBreak::ComplexContext
        || SCRIPTS.contains(&CodePointMapData::<Script>::new().get(character))
}

/// Splits `word`, which is at the offset `start`, around each letter of a script without spaces. Unicode
/// keeps runs of some of them together, such as katakana. A letter keeps its combining marks.
fn split_word(mut start: usize, mut word: &str) -> impl Iterator<Item = Range<usize>> {
    let is_separate_word = |character: char| {
        !character.is_ascii()
            && (is_unspaced_letter(character)
                || CodePointMapData::<Script>::new().get(character) == Script::Han)
    };
    std::iter::from_fn(move || {
        let mut characters = word.char_indices();
        let is_first_separate = is_separate_word(characters.next()?.1);
        let boundary = characters.find(|(_, character)| {
            (is_first_separate || is_separate_word(*character))
                && !GeneralCategoryGroup::Mark.contains(get_category(*character))
        });
        let length = boundary.map_or(word.len(), |(offset, _)| offset);
        (start, word) = (start + length, &word[length..]);
        Some(start - length..start)
    })
}

/// A case-folded text without accents, in which spaces replace punctuation and symbols.
pub struct NormalizedText(String);

impl NormalizedText {
    pub fn new(text: &str) -> Self {
        let separate = |character| if is_separator(character) { ' ' } else { character };
        // The decomposition would join "™" and "¹" with the preceding word. It turns some symbols, such
        // as "㎏", into words.
        let mut is_in_number = false;
        let separated = text.chars().flat_map(|character| {
            let was_in_number = std::mem::replace(&mut is_in_number, is_detached_number(character));
            let is_symbol = is_separator(character);
            let before = (is_symbol || was_in_number != is_in_number).then_some(' ');
            let kept = (character != ZERO_WIDTH_SPACE).then_some(character);
            [before, kept, is_symbol.then_some(' ')].into_iter().flatten()
        });
        let characters = separated.nfkd().filter(|character| !is_ignored(*character));
        let text: String = characters.map(separate).nfc().collect();
        Self(UniCase::new(text).to_folded_case().chars().map(fold_letter).collect())
    }

    /// The byte range of each word, and the bigram that it ends, if any.
    fn list_words(&self) -> impl Iterator<Item = (Range<usize>, Option<Range<usize>>)> {
        let mut previous_letter: Option<Range<usize>> = None;
        let words = self.0.unicode_word_indices().flat_map(|(start, word)| split_word(start, word));
        words.map(move |range| {
            let letter =
                self.0[range.clone()].starts_with(is_unspaced_letter).then(|| range.clone());
            let pair = std::mem::replace(&mut previous_letter, letter.clone()).zip(letter);
            let adjacent_pair = pair.filter(|(first, second)| first.end == second.start);
            (range, adjacent_pair.map(|(first, second)| first.start..second.end))
        })
    }

    /// The frequency of each token of a document. A script without spaces has its letters and its bigrams.
    pub fn count_document_tokens(&self) -> BTreeMap<&str, u32> {
        let mut frequencies = BTreeMap::new();
        for range in self.list_words().flat_map(|(word, bigram)| bigram.into_iter().chain([word])) {
            *frequencies.entry(&self.0[range]).or_default() += 1;
        }
        frequencies
    }

    /// The distinct tokens of a query in ascending order. A bigram replaces its letters.
    pub fn list_query_terms(&self) -> Vec<String> {
        let (mut terms, mut words) = (BTreeSet::new(), self.list_words().peekable());
        while let Some((word, bigram)) = words.next() {
            let starts_bigram = words.peek().is_some_and(|(_, next)| next.is_some());
            terms.extend(bigram.or((!starts_bigram).then_some(word)).map(|range| &self.0[range]));
        }
        terms.into_iter().map(String::from).collect()
    }
}

/// The distinct tokens, in ascending order, into which a node of cluster version 6 splits a query.
fn list_version_6_terms(text: &str) -> Vec<String> {
    let is_accent = |character: &char| ('\u{300}'..='\u{36F}').contains(character);
    let characters = text.nfkd().filter(|character| !is_accent(character)).nfc();
    let separate = |c: char| if c.is_ascii_punctuation() || c == '’' { ' ' } else { c };
    let text: String = characters.map(separate).collect();
    let terms = text.unicode_words().map(|word| UniCase::new(word).to_folded_case());
    BTreeSet::from_iter(terms).into_iter().collect()
}

/// Returns the `terms` of the query `text` in the order of their counterparts in cluster version 6, or
/// `None` if that version splits `text` into other words.
pub fn sort_as_version_6(text: &str, terms: &[String]) -> Option<Vec<String>> {
    let old_terms = list_version_6_terms(text);
    if old_terms == terms {
        return Some(old_terms);
    }
    let fold =
        |term: &String| <[_; 1]>::try_from(NormalizedText::new(term).list_query_terms()).ok();
    let folded = old_terms.iter().map(fold).collect::<Option<Vec<_>>>()?.concat();
    let has_same_terms =
        folded.len() == terms.len() && BTreeSet::from_iter(&folded) == BTreeSet::from_iter(terms);
    has_same_terms.then_some(folded)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tokens_ignore_case_accents_and_punctuation() {
        let cases = [
            ("Bela’s CAFÉ, in São_Paulo!", "bela s cafe in sao paulo"),
            ("v1.2 ﬁle", "v1 2 file"),
            ("里斯本 서울", "里 斯 本 서울"),
            ("Straße STRASSE ΟΔΟΣ οδος", "strasse strasse οδοσ οδοσ"),
            ("?! 🧠", ""),
            ("CO₂ x¹⁰ ⓗⓘ", "co2 x 10 hi"),
            ("Acme™5㎏ ⼤⼭", "acme tm 5 kg 大 山"),
        ];
        for (text, expected) in cases {
            let (text, mut frequencies) = (NormalizedText::new(text), BTreeMap::new());
            expected.split_whitespace().for_each(|word| *frequencies.entry(word).or_default() += 1);
            let words = Vec::from_iter(text.list_words().map(|(range, _)| &text.0[range]));
            assert_eq!(words.join(" "), expected);
            assert_eq!(text.count_document_tokens(), frequencies);
            assert_eq!(text.list_query_terms(), Vec::from_iter(frequencies.into_keys()));
        }
        assert_eq!(NormalizedText::new("さくら ดี").list_query_terms(), ["ดี", "くら", "さく"]);
    }

    /// SEARCH-34.
    #[test]
    fn word_within_a_run_of_a_script_without_spaces_is_found() {
        let cases = [
            ("ミニトマトが好き", "トマト", true),
            ("アイスコーヒーが好き", "ｺｰﾋｰ", true),
            ("カメラ", "カ", true),
            ("時々Python", "python", true),
            ("ㄋㄧㄏㄠ", "ㄏㄠ", true),
            ("ꆈꌠꉙ", "ꆈꌠ", true),
            ("ꦲꦏ꧀ꦱꦫꦗꦮ", "ꦗꦮ", true),
            ("マトリクス", "トマ", false),
            ("パン", "ハン", false),
        ];
        for (text, query, expected) in cases {
            let (text, terms) =
                (NormalizedText::new(text), NormalizedText::new(query).list_query_terms());
            let tokens = text.count_document_tokens();
            let is_found = terms.iter().all(|term| tokens.contains_key(term.as_str()));
            assert_eq!((terms.is_empty(), is_found), (false, expected), "{terms:?} in {tokens:?}");
        }
    }
}
