# A restart during an exchange of directories lost their local rights

**Found by.** A model, by reading. A power loss at each step of the install then showed it, and a second bug.

**Symptom.** A restricted directory got the other one's wider rights. At other steps, its local restriction was published as a `chmod` for everyone.

**Cause.** The rights of a directory whose path is taken first were in a private directory that only memory named, and each start deleted it. And an existing directory
got another's permissions without a stored intent, so the next scan took them for a user's change.

**Fix.** That private directory is named by its node, in `.flette/moving-v1`, and synced first if it is restricted. A retry does not overwrite a restricted one. Such an install stores its intent.

**Cost.** One sync per restricted directory whose path is taken or removed before its new one exists. One empty directory remains if the node is deleted meanwhile.

**Tests.** `RenamedAccessScenarioTest#powerLossDuringAnExchange*`.
