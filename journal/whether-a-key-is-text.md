# Whether a key is text

In 0.6.0 the sample decided. `10 Hours` after a sample of `2 Hours` sorted as text with exit 0, and so did `10G` after `4G`, the folders
`2026-03-14-9` and `2026-03-14-10`, converted prices after an `n/a`, and any converted numbers that had been sorted once more (all measured, on files of a few rows).
Each earlier fix had added a check in another place: the sample's kinds, a rule for late times, the strings of folders, the bounds of a
conversion's row groups, and the widths within one row group.

Now each split reports a *census* of its keys, the driver adds them up, and one rule judges the sum: a key without a type is text, unless half or more of its values are figures
that text may put out of order.

## The rule

| option | text kinds accepted, of 57 | misleading kinds refused, of 58 | |
| --- | --- | --- | --- |
| 0.6.0, with the whole input as its sample | 55 | 40 | depends on the sample |
| first letter: text if no value has a digit, or one has a letter before its first digit, or all have one pattern of digits | 28 | 43 | needs no vocabulary |
| **census: half or more are figures, and they do not line up** | 57 | 58 | chosen |

Measured on 500 drawn values of each kind, with `sort --dry-run`; the second row is a model in Python. The kinds and their labels are model-labelled, and the forms were
tuned on them, so 115 of 115 is a regression test and no estimate. A second list of 145 kinds, written apart from the first, showed at least 28 kinds that the first forms let through, five of which 0.6.0 had
refused, such as `$60K`. Those that are still text are at the end.

"First letter" fails in both directions. It refuses what starts with digits and varies, such as IP addresses and ULIDs. It accepts `07/12/2024`, which has one pattern, and one
remark such as `see note 3` vouches for a million numbers. So a vocabulary is needed after all, and a majority.

- **Counts, not flags.** Sums merge as well as flags do, and one stray value decides nothing in either direction.
- **Few words count once each.** `never` may fill most rows of a column of durations, while a column of cities may have some stray numbers. Only the number of *different* words tells them apart.
  Each sets one of 64 bits, which merge by OR. From eight bits on, words count in full and are no longer hashed.
- **Units have a majority of their own.** `1 hour` and `1 minute` line up but for their units. So do the Dutch postcodes `1012 KB` and `1012 MB`, among hundreds of other pairs of letters.
- **Figures that line up are accepted,** such as `8 kg` and `9 kg`. 0.6.0 had to refuse them, since it had not seen the other rows.
- **A word for a null never makes text of numbers.** It is left out of the guess, and so is the same misfit in any file.

## Who judges, and when

| option | why not |
| --- | --- |
| the sample refuses too | Saves a first pass. But a majority is not monotonic, and sorted text starts with its digits, so `1 Broadway` would again decide. That had needed a special case. A partial sample now only adds a note. |
| each worker refuses | Misses `9` in one split and `10` in another. |
| fail the job | The runs are sorted as text already, so `:text` would pay for them twice. |
| **withhold the stage that has all the rows** | Chosen. Nothing records the refusal: a resume adds up the same facts, and skips the keys that its command gives a type. |

The first three were reasoned, not built. The price of the last is that a large job which is refused has paid for its first pass, and for the merges of batches that ended early.

A census travels in the split's facts, which must fit the 2 KB of an object's label. With many keys it does not, and is then an object of its own. Always storing it apart would cost a write and a read
for each split (reasoned, not built).

A sample of only numbers still guesses numbers, and a later word then fails the job, though a sample with that word might have passed as text of one width. That is a refusal, never a wrong order. To remove it, the first pass would have to start again.

## The cost of a row

The forms are regular expressions in one lazy DFA, which leaves most text within a few bytes. They replaced 300 lines of hand-written parsers that allocated for each value.
User time of a whole local sort of 3 million rows, in ns a row, in three alternating runs. Measured on a debug build and a busy machine, so the spread is larger than the difference.

| key | `--by v` | `--by v:text` |
| --- | --- | --- |
| URL | 476, 449, 450 | 471, 434, 420 |
| UUID | 502, 431, 420 | 422, 501, 404 |
| four countries | 297, 435, 422 | 389, 346, 297 |
| IPv4 | 465, 388, 505 | 438, 430, 389 |
| `09:30:00`, where every value is a figure | 481, 397, 483 | 335, 474, 382 |

## The mark on guessed strings

It is in the manifest, as `guesses.strings`. A conversion's own follow from its profile, so those of earlier releases have it too. A note in each footer would survive a copy under another name,
but would change the bytes of every converted file (reasoned, not built). A result that 0.6.0 made from Parquet does not say which of its strings were guesses, so all are held to the rule but those it was sorted by.
That can ask for `:text` where another writer had declared the string. The other way sorted converted numbers as text in silence.

## Wrong guesses

- Seats were refused at first, because `8H` and `7D` passed for durations. One capital is now a unit of time only among others, as in `1H30M`. So a key of `9H` and `10H` is text.
- `85123B` was taken for bytes, which refused stock codes. After five digits a lone capital is now no unit.

## What is still taken for text

Forms that are not in the table: `Week 9`, `#33`, `4'10"`, `8 out of 10`, `48.5°N`, `0xe40`, `864_000`, `="687"`. In the other direction, phone numbers of several widths with no spaces, such as
`+4930123456` in a JSON string, are refused, since signed amounts look the same. So are codes of which most are plain numbers of several widths.

## The corpus

It is `crates/tables/tests/text/corpus.rs`. A wrong verdict is in bold.

### Should be text

| kind | example | 0.6.0 | first letter | census |
| --- | --- | --- | --- | --- |
| SHA-256 | `c6486c479e84c94efce4bea7169ef7d4c80b6da07d35` | text | text | text |
| MD5 in capitals | `9C11C7637E69CB4C9150A0EAFB8CF85A` | text | text | text |
| short hash | `152cd43` | text | text | text |
| colour | `#92e799` | text | text | text |
| address in hex | `0x4b71084f085cd4f0a4424dfd5d56334fdfd04b4c` | text | **asks** | text |
| base 62 of any length | `FMgqeWqmF39` | text | text | text |
| UUIDv4 | `740a7c5c-4cb6-48a3-aa91-6f564bcbc10e` | text | text | text |
| UUIDv7 | `01950f60-d19e-7316-916d-13af96f0d421` | text | **asks** | text |
| ULID | `01JBC614SGC0FCJWCFRPGFXQN3` | text | **asks** | text |
| ObjectId | `67942a5795ebb2ff6202df1b` | text | **asks** | text |
| URL | `/search?q=34` | text | text | text |
| path | `2026/08/17/part-150.gz` | text | **asks** | text |
| host | `web18.example.com` | text | text | text |
| e-mail | `39034836@example.cn` | text | text | text |
| IPv4 | `158.126.138.189` | text | **asks** | text |
| IPv4 of one network | `10.168.233.109` | text | **asks** | text |
| IPv4 with a port or a mask | `10.240.0.0/23` | text | **asks** | text |
| IPv6 | `::1` | text | **asks** | text |
| MAC | `00:17:3f:a2:4e:3e` | text | **asks** | text |
| user agent | `-` | text | text | text |
| SKU | `GQ-1664` | text | text | text |
| SKU that starts with digits | `6849RQ` | text | **asks** | text |
| stock code | `41800` | text | **asks** | text |
| shard | `e1` | text | text | text |
| order number | `959-9777404-3063383` | text | text | text |
| invoice number | `2026-2011` | text | **asks** | text |
| two ids | `3362:78842` | text | **asks** | text |
| prefix and number | `user_91930` | text | text | text |
| ticket | `#2144` | text | text | text |
| ISBN | `978-1-78550-79495-4` | text | **asks** | text |
| IBAN | `DE88 0492 3440 4215 0794 50` | text | text | text |
| UK sort code | `61-14-97` | text | text | text |
| UK postcode | `N5 5SG` | text | text | text |
| Canadian postcode | `Q4M 8X2` | text | text | text |
| Dutch postcode | `1453 VX` | **asks** | **asks** | text |
| Swedish postcode | `868 16` | **asks** | text | text |
| ZIP and ZIP+4 | `08151` | text | **asks** | text |
| name | `May Lee` | text | text | text |
| city, with stray numbers | `56232` | text | **asks** | text |
| street address | `4255 Day Street` | text | **asks** | text |
| film | `Rocky 3` | text | text | text |
| seat | `22D` | text | **asks** | text |
| flight | `BA4507` | text | text | text |
| resolution | `1080p` | text | **asks** | text |
| version | `8.17.7` | text | **asks** | text |
| version with a letter | `4.7.0-rc2` | text | text | text |
| phone number, US | `(609) 240-9643` | text | **asks** | text |
| phone number, Europe | `+49 30 7317327` | text | **asks** | text |
| coordinates | `16.9124,-136.4952` | text | **asks** | text |
| locus | `12:55474511` | text | **asks** | text |
| padded time | `08:23:40.913` | text | **asks** | text |
| padded hour after a date | `2026-09-18-05` | text | text | text |
| basic ISO time | `20260124T163000Z` | text | text | text |
| padded month | `2025-09` | text | text | text |
| numbered label | `4 Second` | text | **asks** | text |
| generation | `3G` | text | text | text |
| line of a log | `2026-03-16 20:15:00 INFO took 536 ms` | text | **asks** | text |

### Should ask for a type

| kind | example | 0.6.0 | first letter | census |
| --- | --- | --- | --- | --- |
| numbers and a word | `377` | **text** | asks | asks |
| numbers and a remark | `211` | **text** | **text** | asks |
| thousands | `87,955` | asks | asks | asks |
| decimal comma | `37.591,19` | asks | asks | asks |
| lakhs | `24,71,221` | asks | asks | asks |
| thousands with spaces | `9 993 834` | asks | asks | asks |
| dollars | `n/a` | asks | asks | asks |
| euros | `128,80 €` | asks | asks | asks |
| currency code | `USD 296` | asks | **text** | asks |
| two currencies | `EUR 7` | asks | **text** | asks |
| other currencies | `ZAR 785` | **text** | **text** | asks |
| millions | `$964 million` | asks | asks | asks |
| rates | `$13/hr` | **text** | asks | asks |
| bands | `10-14 years` | **text** | asks | asks |
| units of two words | `17 business days` | **text** | asks | asks |
| units with no space | `1651日` | **text** | asks | asks |
| accounts | `$25.00` | asks | asks | asks |
| percent | `40%` | asks | asks | asks |
| sizes | `599GB` | asks | asks | asks |
| sizes of one width | `8.6K` | **text** | asks | asks |
| generations to ten | `5G` | asks | asks | asks |
| weights | `13 kg` | asks | asks | asks |
| temperatures | `-6.9 °C` | asks | asks | asks |
| counts | `13 Stück` | asks | asks | asks |
| ordinals | `14th` | **text** | asks | asks |
| hours | `9 Hours` | asks | asks | asks |
| two units of one width | `8 hours` | asks | asks | asks |
| Go duration | `59.1s` | asks | asks | asks |
| ISO duration | `PT45S` | asks | **text** | asks |
| Postgres interval | `9 days 10:00:00` | asks | asks | asks |
| Python timedelta | `8 days, 17:00:00` | asks | asks | asks |
| .NET TimeSpan | `7.10:00:00` | asks | asks | asks |
| relative time | `21 hours ago` | asks | asks | asks |
| unpadded time | `22:05` | asks | asks | asks |
| clock of 12 hours | `10:11 AM` | asks | asks | asks |
| hour of 12 | `9 pm` | **text** | asks | asks |
| time with a zone's name | `2026-11-01 18:10:00 EDT` | asks | asks | asks |
| time in a city | `2026-03-14 03:00:00.000 Asia/Tokyo` | asks | asks | asks |
| unpadded hour after a date | `2026-03-14-15` | **text** | asks | asks |
| unpadded time after a date | `20260314-10:58:43:405` | **text** | asks | asks |
| unpadded month | `2026-7` | **text** | asks | asks |
| unpadded week | `2026-W37` | **text** | asks | asks |
| month first | `07/07/2026` | asks | **text** | asks |
| month first, with a time | `8/15/26 3:45 PM` | asks | asks | asks |
| day first | `18.06.2025` | asks | **text** | asks |
| day first, short year | `22-10-25` | asks | **text** | asks |
| month's name | `Dec 16 2026` | asks | **text** | asks |
| month's name in full | `January 24, 2026` | asks | **text** | asks |
| month's name in other languages | `12 de mayo de 2026` | **text** | asks | asks |
| date with underscores | `2026_1_18` | **text** | asks | asks |
| day and month | `20/10` | **text** | **text** | asks |
| Oracle's date | `23-JAN-26` | asks | asks | asks |
| HTTP date | `Mon, 15 Apr 2026 09:30:00 GMT` | asks | **text** | asks |
| Apache's time | `[26/Jan/2026:13:55:36 -0700]` | asks | asks | asks |
| syslog's time | `Apr 25 09:30:00` | asks | **text** | asks |
| month and year | `11/2026` | asks | **text** | asks |
| quarter first | `Q3 2024` | **text** | **text** | asks |
| Japanese date | `2026年10月4日 09:30` | asks | asks | asks |
