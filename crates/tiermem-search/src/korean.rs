//! The terms that a word of a query finds. Korean attaches particles and endings to a word without a
//! space, also to a word of another script, so a page has them as part of its terms.

use std::ops::RangeInclusive;

const SYLLABLES: RangeInclusive<char> = '가'..='힣';
/// Consecutive syllables differ in their final consonant. The first of each run has none.
const FINAL_CONSONANT_COUNT: u32 = 28;
/// As in 학교에서부터는.
const MAX_PARTICLE_COUNT: usize = 3;

/// The particles and the forms of the copula, by the sound that precedes them.
const AFTER_CONSONANT: &str =
    "이 은 을 과 으로 이나 이랑 이다 이고 이며 이야 이라 이라고 이라는 이란 이에요 이었다";
const AFTER_VOWEL: &str = "가 는 를 와 나 랑 다 야 라고 라는 란 예요 였다";
const AFTER_ANY_SOUND: &str = "의 에 에서 에게 에게서 한테 께 께서 로 도 만 들 부터 까지 보다 처럼 마다 조차 밖에 하고 입니다";

/// Yields `word` without each particle that it can end with. The rest is not empty.
fn strip_particle(word: &str) -> impl Iterator<Item = &str> {
    let classes =
        [(AFTER_CONSONANT, Some(true)), (AFTER_VOWEL, Some(false)), (AFTER_ANY_SOUND, None)];
    let classes = classes.into_iter().filter(|_| word.ends_with(|c| SYLLABLES.contains(&c)));
    classes.flat_map(move |(particles, needs_consonant)| {
        particles.split(' ').filter_map(move |particle| {
            let stem = word.strip_suffix(particle)?;
            let last = stem.chars().next_back()?;
            // The spelling in another script does not tell the sound.
            let has_consonant = SYLLABLES.contains(&last).then(|| {
                !(u32::from(last) - u32::from(*SYLLABLES.start()))
                    .is_multiple_of(FINAL_CONSONANT_COUNT)
            });
            let pair = needs_consonant.zip(has_consonant);
            pair.is_none_or(|(expected, actual)| expected == actual).then_some(stem)
        })
    })
}

/// Returns `word`, and each word from which particles form it.
fn list_stems(word: &str) -> Vec<&str> {
    let (mut stems, mut start) = (vec![word], 0);
    for _ in 0..MAX_PARTICLE_COUNT {
        let shorter = Vec::from_iter(stems[start..].iter().flat_map(|stem| strip_particle(stem)));
        start = stems.len();
        stems.extend(shorter);
    }
    stems.sort_unstable();
    stems.dedup();
    stems
}

/// The start of the forms of a word.
pub struct Stem {
    /// The stem, and then the first syllable of Hangul.
    first_inflected_term: String,
    /// Whether any Hangul may follow, such as a verb ending or another noun. Otherwise only particles may.
    accepts_any_hangul: bool,
}

impl Stem {
    fn get_text(&self) -> &str {
        let text = &self.first_inflected_term;
        &text[..text.len() - SYLLABLES.start().len_utf8()]
    }

    pub fn get_bytes(&self) -> &[u8] {
        self.get_text().as_bytes()
    }

    /// No form with a suffix precedes this term.
    pub fn get_first_inflected_term(&self) -> &[u8] {
        self.first_inflected_term.as_bytes()
    }

    /// Whether the stem with the non-empty `suffix` is a form of the word.
    pub fn accepts_suffix(&self, suffix: &[u8]) -> bool {
        let (stem, suffix) = (self.get_text(), String::from_utf8_lossy(suffix));
        suffix.starts_with(|character| SYLLABLES.contains(&character))
            && (self.accepts_any_hangul || list_stems(&format!("{stem}{suffix}")).contains(&stem))
    }
}

/// A word of a query.
pub struct WordForms(Vec<Stem>);

impl WordForms {
    pub fn new(word: &str) -> Self {
        // One syllable starts too many unrelated words, and so may a stem whose particle is a guess.
        let is_one_syllable = word.strip_prefix(|c| SYLLABLES.contains(&c)) == Some("");
        let create_stem = |stem: &str| Stem {
            first_inflected_term: format!("{stem}{}", SYLLABLES.start()),
            accepts_any_hangul: stem == word && !is_one_syllable,
        };
        Self(list_stems(word).into_iter().map(create_stem).collect())
    }

    pub fn list_stems(&self) -> &[Stem] {
        &self.0
    }
}
