# A market order's repeat never learnt that its first try was refused

**Fixed.** A tester found it by reading.

**How it showed.** A repeat at another price arrived while the first try waited. The first was then refused, and the repeat's outcome was unknown however often it was resolved.

**Cause.** `unless_repeat` took any error in getting the first answer for a failure to get it, and a refusal is an error.

**Fix.** A refusal is judged as any answer is. If it was the same order, the repeat gets that refusal. It costs nothing.

**Test.** `test_a_market_orders_repeat_gets_the_refusal_of_its_first_try`.
