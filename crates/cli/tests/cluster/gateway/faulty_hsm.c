// A PKCS#11 module that is SoftHSM, but for the faults that files in the working directory ask for.

#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

typedef unsigned long Word;

// CK_FUNCTION_LIST: a version, and the functions in the order of the standard.
enum { FINALIZE = 1, TOKEN_INFO = 6, LOGIN = 18, SIGN = 43 };
typedef struct {
    unsigned char version[2];
    void *functions[68];
} List;

static List *real, own;

static int exists(const char *name) { return access(name, F_OK) == 0; }

static Word login(Word session, Word user, void *pin, Word length) {
    FILE *logins = fopen("hsm-logins", "a");
    fputc('.', logins);
    fclose(logins);
    return ((Word(*)(Word, Word, void *, Word))real->functions[LOGIN])(session, user, pin, length);
}

// The start of CK_TOKEN_INFO.
typedef struct {
    char names[96];
    Word flags;
} Info;

static Word token_info(Word slot, Info *info) {
    const Word final_try = 0x20000;
    Word result = ((Word(*)(Word, Info *))real->functions[TOKEN_INFO])(slot, info);
    if (exists("hsm-has-one-try")) info->flags |= final_try;
    return result;
}

static Word sign(Word session, void *data, Word length, unsigned char *signature, Word *size) {
    const Word device_removed = 0x32;
    while (exists("hsm-hangs")) usleep(10000);
    if (exists("hsm-is-slow")) usleep(100000);
    if (exists("hsm-crawls") && signature) sleep(1);
    if (exists("hsm-is-overdue") && signature) sleep(6);
    if (exists("hsm-fails")) return device_removed;
    if (unlink("hsm-restarts") == 0) ((Word(*)(void *))real->functions[FINALIZE])(NULL);
    Word (*call)(Word, void *, Word, void *, Word *) = real->functions[SIGN];
    Word result = call(session, data, length, signature, size);
    if (signature && exists("hsm-lies")) signature[0] ^= 1;
    return result;
}

Word C_GetFunctionList(List **list) {
    setenv("SOFTHSM2_CONF", "softhsm2.conf", 1);
    Word (*get)(List **) = dlsym(dlopen(SOFTHSM, RTLD_NOW), "C_GetFunctionList");
    Word result = get(&real);
    own = *real;
    own.functions[TOKEN_INFO] = token_info;
    own.functions[LOGIN] = login;
    own.functions[SIGN] = sign;
    *list = &own;
    return result;
}
